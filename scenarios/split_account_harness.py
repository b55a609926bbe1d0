"""Helpers that create an account on shard 1, lose that shard's log, and create the account again on shard 0."""
from late_tail_harness import *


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
