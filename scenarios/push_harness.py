"""A mock push service. The relay needs the setting api.push.allow_private_addresses."""
from record_harness import *
import http.server, threading


def subscribe_push(account):
    """Returns a list that gets the time of each wake-up of account."""
    request_times = []

    class PushService(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response_only(201)
            self.end_headers()
            request_times.append(time.monotonic())

    threading.Thread(target=http.server.HTTPServer(("127.0.0.1", 9500), PushService).serve_forever, daemon=True).start()
    keys = {"p256dh": "BCVxsr7N_eNgVRqvHtD0zTZsEc6-VV-JvLexhqUzORcxaOzi6-AYWXvTBHm4bjyPjs7Vd8pZGH6SRpkNtoIAiw4", "auth": "BTBZMqHH6r4Tts7J_aSIgg"}  # RFC 8291
    require(account.relay.send_request("PUT", account.path + "/push", account.token, {"endpoint": "http://127.0.0.1:9500/device", "keys": keys})[0] in (200, 204), "no subscription")
    return request_times
