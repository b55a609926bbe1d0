"""Replicas, reboots, full disks, and a load generator with a checker."""
import glob, random, threading, uuid
from .mesh import *


def get_data_directory(relay):
    return os.path.normpath(os.path.join(relay.directory, json.load(open(relay.directory + "/relay.json"))["data_dir"]))


def get_endpoint(relay):
    return f"127.0.0.1:{7000 + relay.index}"


def start_relay(relay, reboot=False):
    """With reboot, the process sees a new boot ID through a bind mount in its own mount namespace."""
    if reboot:
        path = os.path.abspath(f"boot-{uuid.uuid4()}")
        write_file(path, f"{uuid.uuid4()}\n")
        relay.prefix = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"', path]
    return relay.start(prefix=getattr(relay, "prefix", ()))


def list_replicas(relay):
    return relay.get_status().get("replicas") or []


def describe_relay(relay):
    status = relay.get_status()
    replicas = [f"{int(r['endpoint'].split(':')[1]) - 7000}{'*' if r.get('primary') else ''}:{r['state']}" for r in status.get("replicas") or []]
    problems = [problem for problem in status.get("problems") or [] if "same machine" not in str(problem)]
    return f"relay{relay.index} ready={status.get('ready')} log_bytes={status.get('log_bytes')} replicas={replicas} problems={problems}"


def is_replicated(relay, replica_count):
    replicas = list_replicas(relay)
    return relay.is_ready() and len(replicas) == replica_count and all(replica["state"] == "caught_up" for replica in replicas)


class Load:
    """Each account sends numbered messages with idempotency keys, and reads and acknowledges its events."""

    def __init__(self, accounts, body_sizes=(50, 50, 2000, 15000), interval=0.03, ack_probability=0.2, senders=None):
        self.accounts, self.body_sizes, self.interval, self.ack_probability = accounts, body_sizes, interval, ack_probability
        self.is_sending = self.is_reading = True
        self.saved, self.received, self.failed, self.delivered, self.sent_events = {}, {}, {}, set(), set()
        self.violations, self.last_refusal, self.last_saved_at = [], {}, {}
        self.senders = [threading.Thread(target=self.run_sender, args=(account,), daemon=True) for account in senders or accounts]
        self.readers = [threading.Thread(target=self.run_reader, args=(account,), daemon=True) for account in accounts]
        for thread in self.senders + self.readers:
            thread.start()

    def report_violation(self, text):
        self.violations.append(text)
        if len(self.violations) < 10:
            log("VIOLATION", text)

    def run_sender(self, account):
        number = 0
        while self.is_sending:
            number += 1
            recipient = random.choice([other for other in self.accounts if other is not account]).handle
            body = f"{account.handle} {number} " + "x" * random.choice(self.body_sizes)
            while self.is_reading:
                code, result = account.send_message(recipient, body, idempotency_key=f"{id(self)}-{number}")
                if code == 202:
                    self.saved[account.handle, number], self.last_saved_at[account.handle] = result["id"], time.monotonic()
                    break
                self.last_refusal[account.handle] = (code, result)
                if code not in (0, 429, 503):
                    self.report_violation(f"send of {account.handle}: {code} {result}")
                time.sleep(0.2)
            time.sleep(self.interval)

    def run_reader(self, account):
        cursor, last_numbers = None, {}
        while self.is_reading:
            code, page = account.relay.send_request("GET", f"{account.path}/events?limit=500&wait=1s" + (f"&after={cursor}" if cursor else ""), account.token)
            if code != 200:
                if code not in (0, 429, 503):
                    self.report_violation(f"read of {account.handle}: {code} {page}")
                time.sleep(0.3)
                continue
            for event in page["events"]:
                if event["type"] == "message":
                    sender, number = event["body"].split()[:2]
                    key = (sender, int(number))
                    if key in self.received:
                        self.report_violation(f"duplicate {key} at {account.handle}")
                    elif key[1] < last_numbers.get(sender, 0):
                        self.report_violation(f"reordered {key} at {account.handle}")
                    self.received[key], last_numbers[sender] = event["id"], key[1]
                elif event["type"] == "failed":
                    self.failed[event["id"]] = event
                elif event["type"] == "delivered":
                    self.delivered.add(event["id"])
                elif event["type"] == "sent":
                    if event["id"] in self.sent_events:
                        self.report_violation(f"duplicate sent event at {account.handle}")
                    self.sent_events.add(event["id"])
                elif event["type"] == "data_loss":
                    self.report_violation(f"data_loss at {account.handle}")
            cursor = page["cursor"]
            if page["events"] and random.random() < self.ack_probability:
                account.relay.send_request("POST", account.path + "/events/ack", account.token, {"cursor": cursor})
            time.sleep(0.1)

    def list_missing(self):
        return [key for key, message_id in list(self.saved.items())
                if key not in self.received and message_id not in self.failed or message_id not in self.sent_events]

    def finish_load(self, timeout=120):
        self.is_sending = False
        for thread in self.senders:
            thread.join(20)
        wait_until(lambda: not self.list_missing(), timeout)
        self.is_reading = False
        if self.list_missing():
            self.report_violation(f"{len(self.list_missing())} saved messages are missing: {self.list_missing()[:5]}")
        for key, message_id in self.saved.items():
            if self.received.get(key, message_id) != message_id:
                self.report_violation(f"{key} arrived with another ID")
            if key in self.received and self.failed.get(message_id, {}).get("delivery") == "no":
                self.report_violation(f"{key} arrived despite delivery=no")
        return f"saved={len(self.saved)} received={len(self.received)} failed={len(self.failed)} violations={len(self.violations)}"


def send_with_retry(sender, recipient, body, timeout=15):
    """Returns the last (status, response). Repeats a refused send with one idempotency key until timeout."""
    key, deadline = str(uuid.uuid4()), time.monotonic() + timeout
    while (result := sender.send_message(recipient.handle, body, idempotency_key=key))[0] != 202 and time.monotonic() < deadline:
        time.sleep(0.2)
    return result


def acknowledge_events(account, limit=10000):
    """Acknowledges the oldest limit events of account. Returns (status, response)."""
    code, page = account.relay.send_request("GET", f"{account.path}/events?limit={limit}", account.token)
    if code != 200:
        return code, page
    return account.relay.send_request("POST", account.path + "/events/ack", account.token, {"cursor": page["cursor"]}, timeout=40)


def fill_disk(path):
    """Appends to path until its file system has no free block."""
    with open(path, "ab", buffering=0) as file:
        for block_size in (1 << 20, 4096):
            try:
                for _ in range(4096):
                    file.write(bytes(block_size))
            except OSError:
                pass


def keep_disk_full(path):
    """Repeats fill_disk(path) in a thread. Returns a function that stops it and deletes path."""
    stop_event = threading.Event()

    def refill_disk():
        while not stop_event.wait(0.01):
            fill_disk(path)

    def release_disk():
        stop_event.set()
        thread.join()
        os.remove(path)

    fill_disk(path)
    thread = threading.Thread(target=refill_disk, daemon=True)
    thread.start()
    return release_disk
