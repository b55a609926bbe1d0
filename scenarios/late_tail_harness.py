"""Helpers that lose a relay's log with accept-data-loss, and return it as a late tail."""
from operator_harness import *
from storage_harness import *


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
