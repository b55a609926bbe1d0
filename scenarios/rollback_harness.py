"""Helpers that roll a relay's directories back without a trace in their inodes or stamps."""
from late_tail_harness import *
import filecmp


class Snapshot:
    """The files at the top of both directories of a relay, as a file system snapshot keeps them."""

    def __init__(self, relay):
        self.copies = {directory: tempfile.mkdtemp(dir=".") for directory in (relay.directory, get_data_directory(relay))}
        is_running = relay.is_running()
        if is_running:
            relay.process.send_signal(signal.SIGSTOP)
            time.sleep(0.2)
        for directory, copy in self.copies.items():
            for name in list_files(directory):
                shutil.copyfile(f"{directory}/{name}", f"{copy}/{name}")
        if is_running:
            relay.process.send_signal(signal.SIGCONT)

    def roll_back(self):
        for directory, copy in self.copies.items():
            for name in list_files(directory) - list_files(copy):
                os.remove(f"{directory}/{name}")
            for name in list_files(copy):
                if name not in list_files(directory) or not filecmp.cmp(f"{copy}/{name}", f"{directory}/{name}", shallow=False):
                    shutil.copyfile(f"{copy}/{name}", f"{directory}/{name}")


def create_intolerant_relay(index):
    """Returns a relay that fails over with one named relay, and whose restore needs all."""
    relay = Relay(index)
    limits = json.load(open(relay.directory + "/relay.json")).get("limits", {})
    relay.update_settings(limits={**limits, "replica": {**limits.get("replica", {}), "max_absent_relays": 0}})
    return relay


def list_files(directory):
    return {entry.name for entry in os.scandir(directory) if entry.is_file()}


def wait_for_replication(relays):
    """Also waits until the witnesses have synced."""
    require(wait_until(lambda: all(is_replicated(relay, min(2, len(relays) - 1)) for relay in relays), 120), "a relay lacks replicas")
    time.sleep(8)


def list_witnesses(home, relays):
    """Returns the peers of home that are neither its replicas nor the bootstrap relay. With under 10 peers, all are witnesses."""
    peers = run_command("peers", "--dir", home.directory).stdout
    witnesses = [relay for relay in partition_peers(home, relays)[1] if relay.index != 0 and get_endpoint(relay) in peers]
    time.sleep(8)  # until the newest has synced
    return witnesses


def commit_with_survivors(account, relays, survivors):
    """Delivers the message "confirmed" to account while its home reaches only survivors, and then kills all relays."""
    for relay in relays:
        if relay not in (account.relay, *survivors):
            relay.stop(signal.SIGKILL)
    require(wait_until(lambda: account.deliver_message(account.handle, "confirmed") == "delivered", 90), "the survivors do not commit")
    for relay in (account.relay, *survivors):
        relay.stop(signal.SIGKILL)


def check_old_log_is_not_served(account, body, timeout=35):
    """Fails the trial if the home becomes ready with neither the message body nor a data_loss event. timeout exceeds discovery_timeout."""
    is_ready = wait_until(lambda: read_events(account)[0] == 200, timeout)
    log(describe_relay(account.relay))
    if is_ready and not {body, "data_loss"} & set(map(str, describe_events(account))):
        finish_trial(False, f"relay {account.relay.index} lacks the message {body!r}, and serves {describe_events(account)}")
