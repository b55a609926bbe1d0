"""Lost and rolled-back logs, and late tails."""
import filecmp
from .administration import *
from .storage import *


def list_replica_relays(home, relays, shard_index=0):
    shard_id = home.get_status()["shards"][shard_index]["relay_id"] if len(list_shard_sizes(home)) > 1 else home.get_status()["relay_id"]
    return [relay for relay in relays if any(held["relay_id"] == shard_id for held in relay.get_status().get("held_logs") or [])]


def lose_log(home, relays, replicas, archive, reissues_tokens=True, **settings):
    """Stops replicas, restores home from archive, and accepts the loss. Returns the result of reissue_tokens."""
    time.sleep(2)
    home.stop(signal.SIGKILL)
    for relay in replicas:
        relay.stop()
    restore_keys(home, archive)
    home.update_settings(bootstrap=[get_endpoint(relay) for relay in relays if relay is not home and relay.is_running()], **settings)
    home.start()
    time.sleep(5)
    require(wait_until(lambda: run_command("accept-data-loss", "--yes", "--dir", home.directory, check=False) and wait_until(home.is_ready, 8), 90), "home is not ready")
    time.sleep(3)
    return reissue_tokens(home) if reissues_tokens else {}


def return_late_tail(home, replicas):
    """Returns the replacements of the void tokens that the tail has added."""
    for relay in replicas:
        relay.start()
    require(wait_until(lambda: "had lost" in home.read_log(1000), 90), "no late tail was fetched")
    time.sleep(8)
    wait_for_merge(home)
    return reissue_tokens(home) if "void tokens" in str(home.get_status().get("problems")) else {}


def wait_for_merge(home):
    """Waits until home has merged every tail that it has fetched. A timeout fails the script."""
    if not wait_until(lambda: "had lost" not in home.read_log(1000).rpartition("merged the late records")[2], 40):
        finish_trial(False, "a fetched late tail was not merged within 40 s")


def describe_events(account, relay=None, query=""):
    code, page = read_events(account, relay, query)
    return [event.get("body") or event["type"] for event in page["events"]] if code == 200 else (code, page)


def start_backed_up_mesh():
    """Returns relays, their accounts, and relay 1, whose keys directory is in backup.tgz."""
    relays, accounts = start_mesh(7)
    require(wait_until(lambda: is_replicated(relays[1], 2), 30), "relay 1 lacks 2 replicas")
    time.sleep(5)
    back_up_keys(relays[1], "backup.tgz")
    return relays, accounts, relays[1]


def partition_peers(home, relays, shard_index=0):
    """Returns the relays that hold the log of a shard of home, and home's other peers."""
    replicas = require(list_replica_relays(home, relays, shard_index), "no relay holds the log")
    return replicas, [relay for relay in relays if relay is not home and relay not in replicas]


def back_up_data(home):
    archived = subprocess.run(["tar", "-cSf", "data.tar", os.path.basename(home.directory) + "-data"], capture_output=True)
    require(archived.returncode in (0, 1), archived.stderr)


def roll_back_data(home, relays):
    """Kills home and its running replicas, restores data.tar, and accepts the loss. Returns those replicas."""
    def accept_loss():
        run_command("accept-data-loss", "--yes", "--dir", home.directory, check=False)
        return wait_until(home.is_ready, 2)

    replicas, others = partition_peers(home, [relay for relay in relays if relay.is_running()])
    for relay in [home] + replicas:
        relay.stop(signal.SIGKILL)
    shutil.rmtree(home.directory + "-data")
    subprocess.run(["tar", "-xf", "data.tar"], check=True)
    home.update_settings(bootstrap=[get_endpoint(relay) for relay in others])
    home.start()
    require(wait_until(accept_loss, 120), "home is not ready")
    reissue_tokens(home)
    return replicas


def issue_token(account):
    return run_json("account", "token", "create", account.handle, "--dir", account.relay.directory)


def get_token_status(account, token):
    return account.relay.send_request("GET", account.path + "/events", token)[0]


def merge_tail(home, replicas):
    """Starts replicas, and waits until home has merged what it has fetched from each of them."""
    offset = len(home.read_log(100000))
    relay_ids = [relay.start().get_status()["relay_id"] for relay in replicas]
    list_fetches = lambda: [line for line in home.read_log(100000)[offset:].splitlines() if "had lost" in line]
    require(wait_until(lambda: all(relay_id[:8] in str(list_fetches()) for relay_id in relay_ids), 90), f"a tail was not fetched: {list_fetches()}")
    require(wait_until(lambda: "had lost" not in home.read_log(100000).rpartition("merged the late records")[2], 60), "a tail was not merged")


def back_up_stopped_data(home):
    home.stop()
    back_up_data(home)
    home.start()
    require(wait_until(lambda: home.is_ready() and sum(replica["state"] == "caught_up" for replica in list_replicas(home)) >= 2, 90), "home lacks 2 replicas")


# The following helpers roll a relay's directories back without a trace in their inodes or stamps.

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


# The following helpers leave a process with an old state and no local sign of that, as a restore with memory does.

def copy_relay(home):
    later_run = Relay(9, initialize=False)
    shutil.copytree(home.directory, later_run.directory)
    shutil.copytree(get_data_directory(home) + "/cache", later_run.directory + "-data/cache")  # TCP is blocked
    later_run.update_settings(listen="127.0.0.1:7009", api_listen="127.0.0.1:8009", data_dir=later_run.directory + "-data")
    return later_run


def drop_packets(*matches):
    rules = "; ".join(f"add rule inet cut input {match} drop" for match in matches)
    subprocess.run(["nft", "add table inet cut; add chain inet cut input { type filter hook input priority 0; }; " + rules], check=True)


def start_overtaken_relay():
    """Cuts a relay off, and revokes a token on a later run with a copy of its keys. Returns the first run, an account and that token."""
    relays, accounts, home = start_backed_up_mesh()
    account = accounts[1]
    device = run_json("account", "token", "create", account.handle, "--dir", home.directory)
    require(accounts[0].deliver_message(account.handle, "private", 60) == "delivered", "no delivery")
    later_run = copy_relay(home)
    drop_packets("udp sport 7001", "udp dport 7001", "tcp dport 7000-7009")
    if IS_CONTROL:
        home.stop()
    require(wait_until(later_run.start().is_ready, 120), f"the later run is not ready: {describe_relay(later_run)}")
    run_command("account", "token", "revoke", account.handle, device["id"], "--dir", later_run.directory)
    return home, account, device["token"]


def check_read_is_refused(home, account, token):
    code, page = home.send_request("GET", account.path + "/events", token, timeout=30)
    finish_trial(code != 200, f"the revoked token gets {code}: {page}")


def run_generation_trial(lost_run_offset, recovery_offset, do_replicas_return=True):
    """The offsets are those of the relay's clock in the run whose log is lost, and in the run that accepts the loss."""
    relays, accounts = start_mesh(4)
    home, sender, witnesses = relays[1], accounts[1], [relays[0]] + relays[2:]
    require(wait_until(lambda: is_replicated(home, 2), 30), "relay 1 lacks 2 replicas")
    time.sleep(5)
    back_up_keys(home, "backup.tgz")
    for _ in range(3):  # each start raises the generation beyond the backup's
        home.stop()
        home.set_conditions(clock_offset=lost_run_offset)
        require(wait_until(home.start().is_ready, 60), "relay 1 is not ready")
    require(sender.deliver_message("user2", "before", 60) == "delivered", "no delivery before the loss")
    returning = witnesses if do_replicas_return else partition_peers(home, relays)[1]
    home.stop(signal.SIGKILL)
    strangers = [Relay(index).start() for index in range(4, 8)]
    require(wait_until(lambda: all(relay.get_status().get("epoch") for relay in strangers), 60), "a new relay has no epoch")
    for relay in witnesses:
        relay.stop()
    restore_keys(home, "backup.tgz")
    home.update_settings(bootstrap=[get_endpoint(relay) for relay in strangers])
    home.set_conditions(clock_offset=recovery_offset)
    home.start()
    time.sleep(5)
    require(wait_until(lambda: run_command("accept-data-loss", "--yes", "--dir", home.directory, check=False) and wait_until(home.is_ready, 8), 90), "home is not ready")
    reissue_tokens(home)
    require(wait_until(lambda: sender.deliver_message(sender.handle, "between", 60) == "delivered", 60), "no delivery after the loss")
    for relay in returning:
        relay.start()
    if not do_replicas_return:
        is_interrupted = wait_until(lambda: not home.is_ready(), 30)
        finish_trial(not is_interrupted or bool(wait_until(home.is_ready, 40)), describe_relay(home))
    require(wait_until(lambda: all(relay.is_ready() for relay in witnesses), 90), "a witness is not ready")
    time.sleep(5)
    if not home.is_running():
        finish_trial(False, f"the relay has exited: {home.read_log(3)}")
    if not wait_until(lambda: reissue_void_tokens(home) and home.is_ready() and "between" in sender.list_bodies(), 90):
        finish_trial(False, f"the events are {describe_events(sender)}; {describe_relay(home)}")
    log(describe_events(sender))
    outcome = sender.deliver_message("user2", "after", 60)
    if lost_run_offset == "0s" and "relay is restarting" in open(home.log_path).read():
        finish_trial(False, "the relay started below its last generation, and had to restart")
    finish_trial(outcome == "delivered" and "after" in accounts[2].list_bodies(), f"a new send: {outcome}; {describe_relay(home)}")


class SplitTrial:
    def __init__(self):
        create_network()
        self.relays = [Relay(index).start() for index in range(8)]
        self.home = create_sharded_relay(8, 2, 2).start()
        self.accounts = [Account(relay, f"user{relay.index}") for relay in self.relays] + [Account(self.home, f"hosted{index}") for index in range(2)]
        self.relays.append(self.home)
        import_graph(self.accounts)
        publish_epoch(self.relays)
        Account(self.home, "unenrolled")
        wait_for_shards(self.home, 2)
        require(wait_until(lambda: len(list_replica_relays(self.home, self.relays, 1)) >= 2, 60), "shard 1 lacks 2 replicas")
        time.sleep(6)
        back_up_keys(self.home, "keys.tgz")
        self.original = self.create_on_shard(1)
        import_graph(self.accounts + [self.original])
        publish_epoch(self.relays)
        self.replicas, self.others = partition_peers(self.home, self.relays, 1)

    def create_on_shard(self, shard_index):
        earlier_count = list_shard_sizes(self.home)[shard_index]
        account = Account(self.home, "carol")
        require(wait_until(lambda: list_shard_sizes(self.home)[shard_index] == earlier_count + 1, 10), f"carol is not on shard {shard_index}")
        return account

    def lose_and_create_again(self):
        lose_log(self.home, self.relays, self.replicas, "keys.tgz")
        create_unlisted_accounts(self.home, 3)  # so that shard 1 is not the smaller one
        return self.create_on_shard(0)

    def restart_home(self):
        self.home.stop()
        wait_for_shards(self.home.start(), 2, 90)

    def read_refusal(self, account):
        code, body = read_events(account, self.home)
        return code, body.get("error", {}).get("moved_to")
