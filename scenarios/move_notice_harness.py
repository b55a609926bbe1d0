"""Measures the failure notice of a pending message whose sender moves while calendar clocks are wrong."""
from record_harness import *

MESSAGE_TIMEOUT = int(os.environ.get("MESSAGE_TIMEOUT", 40))
NOTICE_LIMIT = MESSAGE_TIMEOUT * 300 / 270 + 3


def start_relays(get_offset):
    """Returns five relays and their accounts. user4 is deleted, so a message for it stays pending."""
    def prepare_relay(index):
        relay = Relay(index)
        relay.update_settings(limits={"delivery": {"message_timeout": f"{MESSAGE_TIMEOUT}s"}})
        relay.set_conditions(clock_offset=get_offset(index))
        return relay

    relays, accounts = start_mesh(5, prepare_relay)
    run_command("account", "delete", "user4", "--yes", "--dir", relays[4].directory)
    return relays, accounts


def start_relays_with_stale_samples():
    """Starts relays whose clocks are 10 minutes fast, and corrects all but that of relay 1."""
    relays, accounts = start_relays(lambda index: "600s" if index == 1 or not IS_CONTROL else "0s")
    peers = [relay for relay in relays if relay.index != 1]
    for relay in peers:
        relay.set_conditions(clock_offset="0s")
    # The status reports an offset until a relay has sampled its peers again, which it does at most once a minute.
    require(wait_until(lambda: not any(["clock" in str(relay.get_status()["problems"]).lower() for relay in peers]), 100), [relay.describe_status() for relay in peers])
    log("relay 1:", relays[1].describe_status())
    return relays, accounts


def check_notice_after_move(sender, target, after_export=lambda: None, min_seconds=0.85 * MESSAGE_TIMEOUT):
    """Exports sender just after a send, and imports it on target after 70% of message_timeout."""
    results = []
    require(wait_until(lambda: results.append(sender.send_message("user4", "pending", idempotency_key="1")) or results[-1][0] == 202, 60), results[-1:])
    saved_at, source = time.monotonic(), sender.relay
    run_command("account", "export", sender.handle, "--to", target.get_status()["relay_id"], "--out", "account.export", "--dir", source.directory)
    after_export()
    time.sleep(max(0, saved_at + 0.7 * MESSAGE_TIMEOUT - time.monotonic()))
    run_command("account", "import", "account.export", "--dir", target.directory)
    require(time.monotonic() - saved_at < 0.9 * MESSAGE_TIMEOUT, "the import ended after the old home's notice was due")

    def has_notice():
        for sender.relay in (source, target):
            if sender.list_events("types=failed"):
                return True
        return False

    require(wait_until(has_notice, 2 * MESSAGE_TIMEOUT), "there is no notice")
    elapsed = time.monotonic() - saved_at
    finish_trial(min_seconds <= elapsed <= NOTICE_LIMIT, f"the notice came {elapsed:.0f} s after the 202; message_timeout is {MESSAGE_TIMEOUT} s")
