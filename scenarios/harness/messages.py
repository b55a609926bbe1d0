"""Sends and their outcomes."""
import collections, socket, threading
from .administration import *


def list_outcomes(account, message_id):
    return [(event["type"], event.get("delivery", "yes"), event.get("reason")) for event in account.list_events("types=delivered,failed,settled") if event["id"] == message_id]


def request_action(account, message_id, action):
    return account.relay.send_request("POST", f"{account.path}/messages/{message_id}/{action}", account.token)


def send_until_saved(account, recipient, body, attempt_count=60, **fields):
    for _ in range(attempt_count):
        code, saved = account.send_message(recipient, body, **fields)
        if code == 202:
            return saved
        time.sleep(0.5)
    require(False, f"send got HTTP {code} {saved}, expected 202")


def restart_relay(relay):
    relay.start()
    require(wait_until(relay.is_ready, 60), f"relay {relay.index} is not ready")


def move_without_discard(account, target):
    run_command("account", "export", account.handle, "--dir", account.relay.directory, "--to", target.get_status()["relay_id"], "--out", "account.export")
    run_command("account", "import", "account.export", "--dir", target.directory)
    os.remove("account.export")
    account.relay = target


def send_without_commit(relays, sender, recipient, body, **fields):
    """Submits a send that is not committed: its relay reaches no replica, then crashes and loses its data directory."""
    relay = sender.relay
    relay.set_conditions(blocked=[f"127.0.0.1:{7000 + other.index}" for other in relays if other is not recipient.relay])
    connection = http.client.HTTPConnection("127.0.0.1", relay.api_port, timeout=5)
    connection.request("POST", sender.path + "/messages", json.dumps({"to": recipient.handle, "body": body, **fields}), {"Authorization": "Bearer " + sender.token})
    deadline = time.monotonic() + 0.4  # several one-way delays, and less than a failover takes
    while body not in recipient.list_bodies() and time.monotonic() < deadline:
        pass  # no sleep, so that the kill precedes a failover; a relay that commits first does not deliver it
    relay.stop(signal.SIGKILL)
    try:
        code = connection.getresponse().status
    except (OSError, http.client.HTTPException):
        code = 0
    relay.set_conditions()
    shutil.rmtree(relay.directory + "-data")
    restart_relay(relay)
    return code


def choose_recipient(sender, accounts):
    """Returns an account, on neither the bootstrap relay nor a replica of the sender, that has received a probe."""
    time.sleep(3)
    replicas = {replica["endpoint"] for replica in sender.relay.get_status()["replicas"]}
    recipient = next(account for account in accounts[1:] if account is not sender and f"127.0.0.1:{7000 + account.relay.index}" not in replicas)
    recipient.relay.set_conditions(round_trip="60ms")
    require(sender.deliver_message(recipient.handle) == "delivered", "the probe was not delivered")
    time.sleep(1.5)
    return recipient


class Client(Account):
    """An Account with a cursor, and requests for acknowledgement, retry and cancel."""
    cursor = ""

    def call_api(self, method, suffix, body=None):
        return self.relay.send_request(method, self.path + suffix, self.token, body)

    def read_new_events(self, query=""):
        """Returns the events after self.cursor, and advances it."""
        events = []
        while True:
            code, page = self.call_api("GET", f"/events?limit=10000{query}" + (self.cursor and "&after=" + self.cursor))
            if code != 200 or (page["cursor"] == self.cursor and not page["events"]):
                return events
            self.cursor = page["cursor"]
            events += page["events"]

    def acknowledge_events(self):
        return self.call_api("POST", "/events/ack", {"cursor": self.cursor})


def start_cluster(account_counts, limits=None, conditions=None):
    """Returns the relays and, for each, its accounts. limits maps a relay's index, or "all", to its limits setting."""
    create_network()
    relays = [Relay(index) for index in range(len(account_counts))]
    for relay in relays:
        own_limits = (limits or {}).get(relay.index, (limits or {}).get("all"))
        if own_limits:
            relay.update_settings(limits=own_limits)
        if conditions is not None:
            relay.set_conditions(**conditions)
        relay.start()
        require(relay.is_running(), relay.read_log())
    accounts = [[Client(relay, f"r{relay.index}a{index}") for index in range(count)] for relay, count in zip(relays, account_counts)]
    import_graph([account for hosted in accounts for account in hosted])
    publish_epoch(relays)
    return relays, accounts


def stream_messages(messages):
    """Sends (sender, fields) tuples of one relay in one request of at most 1 MiB, and returns the results."""
    opener = messages[0][0]
    body = "".join(json.dumps({"from": sender.handle, "token": sender.token, "resume": True, **fields}) + "\n" for sender, fields in messages)
    connection = http.client.HTTPConnection(opener.relay.api_host, opener.relay.api_port, timeout=60)
    connection.request("POST", "/v1/streams/messages?account=" + opener.handle, body, {"Authorization": "Bearer " + opener.token})
    results = [json.loads(line) for line in connection.getresponse().read().splitlines() if line.strip()]
    connection.close()
    return results


def count_results(results):
    return dict(collections.Counter(result["error"]["message"] if "error" in result else "saved" for result in results))


def check_backlog_of_recreated_recipient(signal_number):
    relays, accounts = start_cluster([1] * 5, {"all": {"delivery": {"message_timeout": "10s"}}})
    sender, recipient = accounts[1][0], accounts[2][0]
    require(sender.deliver_message(recipient.handle) == "delivered", "the probe was not delivered")
    recipient.relay.stop()
    for _ in range(6):
        results = stream_messages([(sender, {"to": recipient.handle, "body": "x" * 8000, "auto_retry": True})] * 100)
        require(count_results(results) == {"saved": 100}, count_results(results))
    recipient.relay.set_conditions(round_trip="300ms")
    restart_relay(recipient.relay)
    require(wait_until(lambda: len(recipient.list_bodies()) > 2, 60), "the backlog did not start to drain")
    if not IS_CONTROL:
        sender.relay.stop(signal_number)
    received_count = len(recipient.list_bodies()) - 1
    run_command("account", "delete", recipient.handle, "--yes", "--dir", recipient.relay.directory)
    if not IS_CONTROL:
        restart_relay(sender.relay)
    time.sleep(15)
    accounts[2][0] = Client(relays[3], recipient.handle)
    import_graph([hosted[0] for hosted in accounts])
    publish_epoch(relays)
    require(wait_until(accounts[2][0].list_bodies, 90), "nothing reached the new account")
    time.sleep(5)
    forgotten_count = sum(event["reason"] == "forgotten" for event in sender.list_events("types=failed"))
    finish_trial(forgotten_count < 128, f"the former account received {received_count}; {forgotten_count} ended as forgotten")


def publish_epochs(relays, accounts, epoch_count):
    for _ in range(epoch_count):
        import_graph(accounts, [f"newcomer{time.monotonic_ns()}"])
        publish_epoch([relay for relay in relays if relay.is_running()], timeout=90)
