"""A group of machines beside two single relays."""
from . import mesh
from .mesh import *


class Machine(Relay):
    """A relay that can join a group."""

    def __init__(self, index):
        super().__init__(index)
        self.name, self.group_address = f"m{index}", f"127.0.0.1:{9000 + index}"
        self.update_settings(limits={"replica": {"allow_same_machine": True}})

    def run_group_command(self, *arguments, **options):
        return run_command("group", *arguments, "--dir", self.directory, **options)

    def list_shards(self):
        return self.get_status().get("group", {}).get("shards", [])

    def has_healthy_group(self):
        shards = self.list_shards()
        return shards and all(shard.get("serving") and not shard["lost_redundancy"] and all(follower["caught_up"] for follower in shard["followers"]) for shard in shards)

    def list_problem_codes(self):
        return [problem["code"] for problem in self.get_status().get("problem_details") or []]


def wait_for_group(machines):
    require(wait_until(lambda: all(machine.has_healthy_group() for machine in machines), 90), f"the group is not healthy: {machines[0].list_shards()}")


def start_group(shard_count, user_count):
    """Returns the two single relays, three machines, and the accounts: one of each single relay, and user_count of the group."""
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)  # for the members' marks
    create_network()
    singles, machines = [Relay(index).start() for index in range(2)], [Machine(index).start() for index in range(2, 5)]
    first = machines[0]
    first.run_group_command("create", "--name", first.name, "--address", first.group_address, "--shards", shard_count)
    for machine in machines[1:]:
        machine.run_group_command("join", first.run_group_command("invite").stdout.strip(), "--name", machine.name, "--address", machine.group_address)
    wait_for_group(machines)
    accounts = [Account(relay, f"outsider{relay.index}") for relay in singles] + [Account(machines[index % 3], f"user{index}") for index in range(user_count)]
    import_graph(accounts)
    publish_epoch(singles + machines, timeout=90)
    return singles, machines, accounts


def lead_all_shards(leader, machines):
    """Drains the other machines until leader serves every shard, and then ends their drains."""
    others = [machine for machine in machines if machine is not leader]
    for machine in others:
        leader.run_group_command("drain", machine.name, check=False)
    require(wait_until(lambda: all(shard.get("leader") == leader.name and shard.get("serving") for shard in leader.list_shards()), 60), f"{leader.name} does not lead all shards")
    time.sleep(2)  # so that it writes
    for machine in others:
        leader.run_group_command("drain", machine.name, "--undo")
