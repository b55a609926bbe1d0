"""Programs around a relay: proxies, raw streams, Go clients, a push service and a browser."""
import base64, fcntl, http.server, os, select, socket, sys, threading
from .messages import *

SCRIPT_DIRECTORY = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))


def fail_setup(description):
    log("setup error:", description)
    sys.exit(2)


def build_go_program(file_name):
    """Builds file_name, which lies beside this module, against the client package in $HYPERMESH_SOURCE, by default this repository."""
    source_directory = os.environ.get("HYPERMESH_SOURCE") or os.path.dirname(SCRIPT_DIRECTORY)
    output_path = os.path.abspath(file_name.removesuffix(".go"))
    overlay = {"Replace": {os.path.join(source_directory, "examples/trial/main.go"): os.path.join(SCRIPT_DIRECTORY, file_name)}}
    write_file("overlay.json", json.dumps(overlay))
    subprocess.run(["go", "build", "-buildvcs=false", "-overlay", os.path.abspath("overlay.json"), "-o", output_path, "./examples/trial"], cwd=source_directory, check=True)
    return output_path


class TcpProxy:
    """Forwards listen_port to target_port. close_connections() breaks the open connections only."""

    def __init__(self, listen_port, target_port):
        self.target_port, self.connections = target_port, set()
        self.listener = socket.create_server(("127.0.0.1", listen_port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            downstream = self.listener.accept()[0]
            try:
                upstream = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                downstream.close()
                continue
            self.connections |= {downstream, upstream}
            for pair in ((downstream, upstream), (upstream, downstream)):
                threading.Thread(target=self.copy_bytes, args=pair, daemon=True).start()

    def copy_bytes(self, source, destination):
        try:
            while data := source.recv(65536):
                destination.sendall(data)
        except OSError:
            pass
        self.close_connections({source, destination})

    def close_connections(self, connections=None):
        for connection in list(connections or self.connections):
            self.connections.discard(connection)
            try:
                connection.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


def start_nginx(ports):
    """Starts nginx with default proxy settings. ports maps each listening port to a relay's API port."""
    start_nginx_servers({port: f"location / {{ proxy_pass http://127.0.0.1:{target}; }}" for port, target in ports.items()})


def start_nginx_servers(directives_by_port):
    os.makedirs("nginx")
    temporary_paths = "".join(f"{kind}_temp_path {kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    servers = "".join(f"server {{ listen 127.0.0.1:{port}; {directives} }}" for port, directives in directives_by_port.items())
    write_file("nginx/nginx.conf", f"daemon off; master_process off; pid nginx.pid; events {{}} http {{ access_log off; {temporary_paths} {servers} }}")
    program = shutil.which("nginx", path=os.environ["PATH"] + ":/usr/sbin") or fail_setup("nginx is not installed")
    processes.append(subprocess.Popen([program, "-p", os.path.abspath("nginx"), "-c", "nginx.conf", "-e", "error.log"]))
    time.sleep(1)


DRIVER_SOURCE = """// Command sender_driver URL ACCOUNT TOKEN RECIPIENT CHECKS_HEALTH sends each line of stdin through one Sender, and prints its result.
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"time"

	"mosaiccommons.example/hypermesh/client"
)

func main() {
	ctx := context.Background()
	relay, err := client.New(os.Args[1], client.Options{SendTimeout: 20 * time.Second})
	if err == nil && os.Args[5] == "True" {
		err = relay.CheckHealth(ctx)
	}
	if err != nil {
		panic(err)
	}
	sender := relay.Account(os.Args[2], os.Args[3]).NewSender()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		pending, err := sender.Enqueue(ctx, client.SendRequest{Message: client.Message{To: os.Args[4], Body: lines.Text()}})
		if err == nil {
			_, err = pending.Wait(ctx)
		}
		if err != nil {
			fmt.Println(err)
		} else {
			fmt.Println("saved")
		}
	}
}
"""


def start_proxy(directives):
    start_nginx_servers({8080: directives})


def start_sender(sender, recipient, checks_health):
    write_file("sender_driver.go", DRIVER_SOURCE)
    program = build_go_program(os.path.abspath("sender_driver.go"))
    driver = subprocess.Popen([program, "http://127.0.0.1:8080", sender.handle, sender.token, recipient.handle, str(checks_health)],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    processes.append(driver)
    return driver


# Drives headless Chromium through the DevTools protocol, over a pipe.

class Browser:
    def __init__(self, url):
        require(shutil.which("chromium"), "chromium is not installed")
        (command_reader, self.commands), (replies, reply_writer) = os.pipe(), os.pipe()
        descriptors = [fcntl.fcntl(descriptor, fcntl.F_DUPFD, 10) for descriptor in (command_reader, reply_writer)]
        arguments = ["--headless", "--no-sandbox", "--remote-debugging-pipe", "--user-data-dir=" + tempfile.mkdtemp(dir="."), "--no-first-run", "--disable-gpu",
                     "--disable-background-networking", "--disable-component-update", "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
        processes.append(subprocess.Popen(["bash", "-c", f'exec chromium "$@" 3<&{descriptors[0]} 4>&{descriptors[1]}', "bash", *arguments],
                                          pass_fds=descriptors, stderr=subprocess.DEVNULL))
        for descriptor in (command_reader, reply_writer, *descriptors):
            os.close(descriptor)
        self.replies, self.unread, self.last_id, self.session_id, self.exceptions = replies, b"", 0, None, []
        target_id = self.call_method("Target.createTarget", url="about:blank")["targetId"]
        self.session_id = self.call_method("Target.attachToTarget", targetId=target_id, flatten=True)["sessionId"]
        self.call_method("Runtime.enable")
        self.call_method("Emulation.setDeviceMetricsOverride", width=1440, height=860, deviceScaleFactor=1, mobile=False)
        self.call_method("Page.navigate", url=url)
        require(wait_until(lambda: self.evaluate_expression('location.protocol === "http:" && document.readyState === "complete"'), 60), f"{url} did not load")

    def call_method(self, method, **parameters):
        self.last_id += 1
        request = {"id": self.last_id, "method": method, "params": parameters, **({"sessionId": self.session_id} if self.session_id else {})}
        os.write(self.commands, json.dumps(request).encode() + b"\0")
        while True:
            while b"\0" not in self.unread:
                data = os.read(self.replies, 1 << 16)
                require(data, "chromium has exited")
                self.unread += data
            encoded, self.unread = self.unread.split(b"\0", 1)
            reply = json.loads(encoded)
            if reply.get("method") == "Runtime.exceptionThrown":
                self.exceptions.append(reply["params"])
            if reply.get("id") == self.last_id:
                return reply.get("result", {})

    def evaluate_expression(self, expression):
        return self.call_method("Runtime.evaluate", expression=expression, returnByValue=True).get("result", {}).get("value")

    def get_text(self, selector):
        return self.evaluate_expression(f"[...document.querySelectorAll({json.dumps(selector)})].filter((element) => element.checkVisibility()).map((element) => element.innerText).join('\\n')") or ""

    def submit_form(self, selector, *values):
        self.evaluate_expression(f"{{ const form = document.querySelector({json.dumps(selector)}); {json.dumps(values)}.forEach((value, index) => {{"
                                 "form.elements[index].value = value; form.elements[index].dispatchEvent(new Event('input')); }); form.requestSubmit(); }")

    def click_button(self, label):
        self.evaluate_expression(f"[...document.querySelectorAll('button')].find((button) => button.checkVisibility() && button.textContent.includes({json.dumps(label)})).click()")


def open_console(port, account):
    browser = Browser(f"http://127.0.0.1:{port}/console/")
    require(wait_until(lambda: browser.get_text("#sign-in"), 30), "the console has no sign-in form")
    browser.submit_form("#sign-in", account.handle, account.token)
    require(wait_until(lambda: browser.get_text("#messaging"), 30), "the sign-in failed")
    return browser
