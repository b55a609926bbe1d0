"""A sharded relay that is late for an epoch."""
from operator_harness import *
from rename_harness import publish_handles


def start_late_relay_with_swapped_handles():
    """Returns the relay, its two accounts whose handles that epoch swaps, and a third."""
    relays, accounts = start_mesh(4, lambda index: index == 1 and create_sharded_relay(index, 4, 2))
    late, first = relays[1], accounts[1]
    create_unlisted_accounts(late, 4)
    wait_for_shards(late, 2)
    second, unchanged = Account(late, "second"), Account(late, "unchanged")
    accounts += [second, unchanged]
    publish_handles(relays, accounts, {})
    late.set_conditions(epoch_delay="1h")
    publish_handles([relay for relay in relays if relay is not late], accounts, {"user1": "second", "second": "user1"})
    require(wait_until(lambda: "Most peers use an epoch" in str(late.get_status()["problems"]), 90), "relay 1 does not know that it is late")
    return late, first, second, unchanged
