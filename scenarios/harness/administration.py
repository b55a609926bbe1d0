"""The operator's commands: shards, backups, moves and renames."""
from .mesh import *


def create_sharded_relay(index, accounts_per_shard, max_shards, **limits):
    relay = Relay(index)
    set_shard_limits(relay, accounts_per_shard, max_shards, **limits)
    return relay


def set_shard_limits(relay, accounts_per_shard, max_shards, moves_large_accounts=False, **limits):
    size_limit = {"max_rebalanced_account_bytes": 1 << 30} if moves_large_accounts else {}
    relay.update_settings(limits={"process": {"accounts_per_shard": accounts_per_shard, "max_shards": max_shards, **size_limit}, **limits})


def list_shard_sizes(relay):
    return [shard["accounts"] for shard in relay.get_status().get("shards", [])]


def wait_for_shards(relay, shard_count, timeout=60):
    require(wait_until(lambda: [shard.get("ready", True) for shard in relay.get_status().get("shards", [])] == [True] * shard_count and relay.is_ready(), timeout),
            f"relay {relay.index} does not have {shard_count} ready shards")


def get_relay_id(relay):
    return relay.get_status()["relay_id"][:16]


def list_accounts(relay):
    listed = run_json("account", "list", "--dir", relay.directory)
    listed = listed["accounts"] if isinstance(listed, dict) else listed
    return {account["account"]: account.get("state") for account in listed or []}


def rebalance_relay(relay, timeout=60):
    run_command("rebalance", "--dir", relay.directory)
    require(wait_until(lambda: "being moved" not in str(relay.get_status()["problems"]), timeout), "rebalance did not finish")


def back_up_keys(relay, archive):
    """Runs tar, as operators of every release can. Exit status 1 only reports a file that changed during the read."""
    result = subprocess.run(["tar", "-czf", archive, "-C", os.path.dirname(relay.directory), os.path.basename(relay.directory)], capture_output=True)
    require(result.returncode in (0, 1), f"tar failed: {result.stderr}")


def restore_keys(relay, archive):
    """Deletes the keys and data directories of a stopped relay, and unpacks archive."""
    shutil.rmtree(relay.directory)
    shutil.rmtree(relay.directory + "-data", ignore_errors=True)
    subprocess.run(["tar", "-xzf", archive, "-C", os.path.dirname(relay.directory)], check=True)


def export_account(account, destination, path, *arguments, **options):
    return run_command("account", "export", account.handle, "--dir", account.relay.directory, "--to", get_relay_id(destination), "--out", path, *arguments, **options)


def force_redirect(account, destination, path):
    """Programs that lack --force redirect without it."""
    has_flag = "--force" in run_command("account", "export", "--help").stdout
    export_account(account, destination, path, "--redirect", *(["--force"] if has_flag else []))


def cancel_move_by_force(account):
    """Repeats the export while the stopped destination still counts as a replica of the old home."""
    require(wait_until(lambda: not export_account(account, account.relay, "cancel.export", "--redirect", "--force", check=False).returncode, 60), "the cancellation is refused")
    run_command("account", "import", "cancel.export", "--dir", account.relay.directory)
    reissue_void_tokens(account.relay)


def move_account(account, destination, path, **options):
    source = account.relay
    export_account(account, destination, path, **options)
    run_command("account", "import", path, "--dir", destination.directory, **options)
    run_command("account", "discard", account.handle, "--dir", source.directory, **options)
    account.relay = destination


def read_events(account, relay=None, query=""):
    return (relay or account.relay).send_request("GET", f"{account.path}/events?limit=10000&{query}", account.token)


def create_unlisted_accounts(relay, account_count):
    """Creates accounts that only count towards process.accounts_per_shard."""
    admin_token = open(relay.directory + "/admin.token").read().strip()
    for index in range(account_count):
        code, body = relay.send_request("POST", "/v1/admin/accounts", admin_token, {"account": f"unlisted{index}"})
        require(code in (200, 201), f"account creation got {code} {body}")


def import_handles(accounts, handles):
    """Writes a graph.snapshot that lists accounts. handles maps an id to its new handle; every other handle equals its id."""
    identifiers = [account.handle for account in accounts] + [f"filler{index}" for index in range(40)]
    names = [handles.get(identifier, identifier) for identifier in identifiers]
    write_file("accounts.csv", "account,id\n" + "".join(f"\"{name}\",{identifier}\n" for name, identifier in zip(names, identifiers)))
    write_file("follows.csv", "follower,followee\n" + "".join(f"\"{name}\",\"{names[index - 1]}\"\n" for index, name in enumerate(names)))
    write_file("enrolments.csv", "account,enrolment\n" + "".join(f"\"{name}\",{account.record}\n" for name, account in zip(names, accounts)))
    run_command("graph", "import", "--follows", "follows.csv", "--accounts", "accounts.csv", "--enrolments", "enrolments.csv", "--out", "graph.snapshot")


def publish_handles(relays, accounts, handles, *sign_arguments):
    """Publishes the snapshot of import_handles, and waits until it is active on relays."""
    import_handles(accounts, handles)
    publish_epoch(relays, *sign_arguments)


def create_relay_with_small_cache(index):
    """The relay's cache is alone on the file system cacheINDEX."""
    relay = Relay(index)
    mount_tmpfs(f"cache{index}", "size=16m")
    relay.update_settings(cache_dir=os.path.abspath(f"cache{index}/cache"))
    return relay
