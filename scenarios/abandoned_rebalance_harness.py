"""On import, rebalances moved_accounts from shard 1 of home, where backup.tgz has them, to shard 2. Unless IS_CONTROL, a rebalance back is then abandoned."""
from operator_harness import *
from storage_harness import *

LIMITS = {"delivery": {"commit_timeout": "2s"}, "replica": {"allow_same_machine": True, "discovery_timeout": "2s"}}
relays, accounts = start_mesh(4, lambda index: index == 1 and create_sharded_relay(1, 1, 3, **LIMITS))
home = relays[1]
create_unlisted_accounts(home, 2)
wait_for_shards(home, 3)
time.sleep(4)


def delete_accounts(kept_handles):
    for handle in set(list_accounts(home)) - set(kept_handles):
        run_command("account", "delete", handle, "--yes", "--dir", home.directory)


def create_account_on(shard_index):
    """Creates accounts until one is on shard_index, and returns that."""
    while True:
        former_size, account = list_shard_sizes(home)[shard_index], Account(home, f"extra{uuid.uuid4().hex[:8]}")
        if list_shard_sizes(home)[shard_index] > former_size:
            return account


def list_entries():
    return {entry["account"]: entry for entry in run_json("account", "list", "--dir", home.directory)["accounts"]}


residents = {account.handle: account for account in [create_account_on(1) for _ in range(4)]}
delete_accounts(residents)
import_graph(accounts + list(residents.values()))
publish_epoch(relays)
require(all(accounts[0].deliver_message(handle, "kept", 60) == "delivered" for handle in residents), "a message was not delivered")
require(all(send_with_retry(account, accounts[0], "x" * 16000)[0] == 202 for account in residents.values() for _ in range(100)), "a send was refused")  # so that a move has several pieces
back_up_keys(home, "backup.tgz")
rebalance_relay(home)
moved_accounts = [residents[handle] for handle, entry in list_entries().items() if entry.get("move_counter")]
delete_accounts(account.handle for account in moved_accounts)
require(list_shard_sizes(home) == [0, 0, 2], f"the shard sizes are {list_shard_sizes(home)}")
if not IS_CONTROL:
    home.set_conditions(round_trip="600ms")
    time.sleep(8)
    run_command("rebalance", "--dir", home.directory)
    while "retired" not in list_accounts(home).values():
        require(list_shard_sizes(home) == [0, 0, 2], "the move has ended")
    time.sleep(0.7)  # until the export is committed
    home.set_conditions(round_trip="600ms", blocked=[get_endpoint(relay) for relay in relays])
    require(wait_until(lambda: "retired" not in list_accounts(home).values(), 15) and list_shard_sizes(home) == [0, 0, 2], "the move was not abandoned: " + home.read_log())
    require(wait_until(lambda: "rebalance has stopped" in str(home.get_status()["problems"]), 90), "the rebalance did not stop")
    home.set_conditions()
    require(wait_until(lambda: is_replicated(home, 6), 60), "the relay did not recover from the outage")
time.sleep(5)
require(list_shard_sizes(home) == [0, 0, 2] and all(account.list_bodies() == ["kept"] for account in moved_accounts), "the accounts are not served by shard 2")
