"""Starts a mesh in which "inbox --follow" follows an account that has a pending send and is then exported."""
from operator_harness import *


def has_printed(event_type):
    return f'"type":"{event_type}"' in open("events.jsonl").read()


def start_followed_export(message_timeout):
    """Returns the relays, the exported account, the follower's process and the monotonic time of the send."""
    def prepare_relay(index):
        relay = Relay(index)
        relay.update_settings(limits={"delivery": {"message_timeout": message_timeout}})
        return relay

    relays, accounts = start_mesh(6, prepare_relay)
    account = accounts[1]
    run_command("account", "delete", "user2", "--yes", "--dir", relays[2].directory)
    follower = subprocess.Popen([PROGRAM, "inbox", account.handle, "--follow", "--all", "--json-lines", "--url", f"http://127.0.0.1:{account.relay.api_port}",
                                 "--token", account.token], stdout=open("events.jsonl", "w"), stderr=open("follower.log", "w"))
    processes.append(follower)
    require(wait_until(lambda: account.send_message("user2", "pending", idempotency_key="k")[0] == 202, 60), "the send was not saved")
    saved_at = time.monotonic()
    require(wait_until(lambda: has_printed("sent"), 30), "the follower did not print the sent event")
    export_account(account, relays[3], "account.export")
    return relays, account, follower, saved_at


def check_notice(account, follower):
    require(wait_until(lambda: account.list_events("types=failed"), 300), "a poll returns no failed event")
    finish_trial(wait_until(lambda: has_printed("failed"), 10),
                 f"a poll has the notice; printed by the follower: {has_printed('failed')}, exit status {follower.poll()}, {open('follower.log').readlines()[-1:]}")
