"""Helpers that lose a relay's newest records while its keys directory stays current."""
from late_tail_harness import *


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


def recreate_account(account):
    run_command("account", "delete", account.handle, "--dir", account.relay.directory, "--yes")
    return Account(account.relay, account.handle)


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
