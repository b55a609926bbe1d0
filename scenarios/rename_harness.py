"""Publishes epochs that rename accounts."""
from mesh import *


def import_handles(accounts, handles):
    """Writes a graph.snapshot that lists accounts. handles maps an id to its new handle; every other handle equals its id."""
    identifiers = [account.handle for account in accounts] + [f"filler{index}" for index in range(40)]
    names = [handles.get(identifier, identifier) for identifier in identifiers]
    write_file("accounts.csv", "account,id\n" + "".join(f"\"{name}\",{identifier}\n" for name, identifier in zip(names, identifiers)))
    write_file("follows.csv", "follower,followee\n" + "".join(f"\"{name}\",\"{names[index - 1]}\"\n" for index, name in enumerate(names)))
    write_file("enrolments.csv", "account,enrolment\n" + "".join(f"\"{name}\",{account.record}\n" for name, account in zip(names, accounts)))
    run_command("graph", "import", "--follows", "follows.csv", "--accounts", "accounts.csv", "--enrolments", "enrolments.csv", "--out", "graph.snapshot")


def publish_handles(relays, accounts, handles):
    """Publishes the snapshot of import_handles, and waits until it is active on relays."""
    import_handles(accounts, handles)
    publish_epoch(relays)


def create_relay_with_small_cache(index):
    """The relay's cache is alone on the file system cacheINDEX."""
    relay = Relay(index)
    mount_tmpfs(f"cache{index}", "size=16m")
    relay.update_settings(cache_dir=os.path.abspath(f"cache{index}/cache"))
    return relay
