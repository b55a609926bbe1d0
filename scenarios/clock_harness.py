"""The set-up of the trials with a reboot and a single peer, whose clock is no consensus."""
from record_harness import *
from storage_harness import start_relay


def prepare_relay(index, timeout_seconds):
    relay = Relay(index)
    relay.update_settings(limits={"delivery": {"message_timeout": f"{timeout_seconds}s"}})
    return relay


def measure_notice_after_reboot(timeout_seconds, sender_offset="0s", peer_offset="0s", reboots_peer=False):
    """Returns the seconds from a send to its failed event. The clocks take the offsets while the sender's machine reboots."""
    (peer, home), accounts = start_mesh(2, lambda index: prepare_relay(index, timeout_seconds))
    run_command("account", "delete", "user0", "--yes", "--dir", peer.directory)
    sent_at = time.monotonic()
    send_until_saved(accounts[1], "user0", "to a deleted account")
    home.stop()
    home.set_conditions(clock_offset=sender_offset)
    peer.set_conditions(clock_offset=peer_offset)
    if reboots_peer:
        peer.stop()
        start_relay(peer, reboot=True)
    require(wait_until(start_relay(home, reboot=True).is_ready, 60), "the sender's relay is not ready")
    require(wait_until(lambda: accounts[1].list_events("types=failed"), timeout_seconds + 120), "there is no notice")
    return time.monotonic() - sent_at


def measure_notice_after_common_reboot(timeout_seconds, wait_seconds, step_seconds, outage_seconds):
    """Returns the seconds from a send to its failed event. After wait_seconds, three relays shut down for outage_seconds and
    reboot, with every clock step_seconds behind. CONTROL=1 leaves the sender's peers running."""
    relays, accounts = start_mesh(3, lambda index: prepare_relay(index, timeout_seconds))
    run_command("account", "delete", "user2", "--yes", "--dir", relays[2].directory)
    sent_at = time.monotonic()
    send_until_saved(accounts[1], "user2", "to a deleted account")
    time.sleep(wait_seconds)
    relays[1].stop()
    for relay in relays:
        relay.set_conditions(clock_offset=f"-{step_seconds}s")
    rebooted_peers = [] if IS_CONTROL else [relays[0], relays[2]]
    for peer in rebooted_peers:
        peer.stop()
    time.sleep(outage_seconds)
    for peer in rebooted_peers:
        start_relay(peer, reboot=True)
    require(wait_until(start_relay(relays[1], reboot=True).is_ready, 60), "the sender's relay is not ready")
    require(wait_until(lambda: accounts[1].list_events("types=failed"), timeout_seconds + 70), "there is no notice")
    return time.monotonic() - sent_at
