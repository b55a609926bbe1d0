"""Drives headless Chromium through the DevTools protocol, over a pipe."""
from record_harness import *
import fcntl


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
