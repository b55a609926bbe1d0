"""Publishes epochs that rename accounts."""
from mesh import *


def publish_handles(relays, accounts, handles):
    """Publishes an epoch that lists accounts. handles maps an id to its new handle; every other handle equals its id."""
    identifiers = [account.handle for account in accounts] + [f"filler{index}" for index in range(40)]
    names = [handles.get(identifier, identifier) for identifier in identifiers]
    write_file("accounts.csv", "account,id\n" + "".join(f"\"{name}\",{identifier}\n" for name, identifier in zip(names, identifiers)))
    write_file("follows.csv", "follower,followee\n" + "".join(f"\"{name}\",\"{names[index - 1]}\"\n" for index, name in enumerate(names)))
    write_file("enrolments.csv", "account,enrolment\n" + "".join(f"\"{name}\",{account.record}\n" for name, account in zip(names, accounts)))
    run_command("graph", "import", "--follows", "follows.csv", "--accounts", "accounts.csv", "--enrolments", "enrolments.csv", "--out", "graph.snapshot")
    publish_epoch(relays)
