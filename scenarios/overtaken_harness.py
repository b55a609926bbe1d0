"""Helpers that leave a process with an old state and no local sign of that, as a restore with memory does."""
from late_tail_harness import *


def copy_relay(home):
    later_run = Relay(9, initialize=False)
    shutil.copytree(home.directory, later_run.directory)
    shutil.copytree(get_data_directory(home) + "/cache", later_run.directory + "-data/cache")  # TCP is blocked
    later_run.update_settings(listen="127.0.0.1:7009", api_listen="127.0.0.1:8009", data_dir=later_run.directory + "-data")
    return later_run


def drop_packets(*matches):
    rules = "; ".join(f"add rule inet cut input {match} drop" for match in matches)
    subprocess.run(["nft", "add table inet cut; add chain inet cut input { type filter hook input priority 0; }; " + rules], check=True)


def start_overtaken_relay():
    """Cuts a relay off, and revokes a token on a later run with a copy of its keys. Returns the first run, an account and that token."""
    relays, accounts, home = start_backed_up_mesh()
    account = accounts[1]
    device = run_json("account", "token", "create", account.handle, "--dir", home.directory)
    require(accounts[0].deliver_message(account.handle, "private", 60) == "delivered", "no delivery")
    later_run = copy_relay(home)
    drop_packets("udp sport 7001", "udp dport 7001", "tcp dport 7000-7009")
    if IS_CONTROL:
        home.stop()
    require(wait_until(later_run.start().is_ready, 120), f"the later run is not ready: {describe_relay(later_run)}")
    run_command("account", "token", "revoke", account.handle, device["id"], "--dir", later_run.directory)
    return home, account, device["token"]


def check_read_is_refused(home, account, token):
    code, page = home.send_request("GET", account.path + "/events", token, timeout=30)
    finish_trial(code != 200, f"the revoked token gets {code}: {page}")
