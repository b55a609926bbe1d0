"""A relay with two shards, and one account on each."""
from delivery_harness import *
from operator_harness import create_sharded_relay, list_shard_sizes, wait_for_shards


def start_sharded_home(**limits):
    """Returns the relays, all accounts, and the accounts on shards 0 and 1 of the last relay. Each path has the account's ID."""
    create_network()
    relays = [Relay(0).start(), Relay(1).start(), create_sharded_relay(2, 2, 2, **limits).start()]
    home = relays[2]
    accounts = [Client(relays[0], "sender"), Client(relays[1], "other")] + [Client(home, name) for name in ("alice", "spare0", "spare1")]
    import_graph(accounts)
    publish_epoch(relays)
    wait_for_shards(home, 2)

    def add_account():  # the second shard takes none until it is registered
        accounts.append(Client(home, f"late{len(accounts)}"))
        return list_shard_sizes(home)[1] == 1

    require(wait_until(add_account, 60), f"the shard sizes are {list_shard_sizes(home)}")
    import_graph(accounts)
    publish_epoch(relays)
    for account in accounts:
        account.id = account.relay.send_request("GET", "/v1/whoami", account.token)[1]["id"]
        account.path = "/v1/accounts/" + account.id
    return relays, accounts, (accounts[2], accounts[-1])
