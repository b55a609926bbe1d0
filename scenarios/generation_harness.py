"""A trial in which a relay accepts a data loss while none of its replicas and witnesses runs."""
from late_tail_harness import *


def run_generation_trial(lost_run_offset, recovery_offset, do_replicas_return=True):
    """The offsets are those of the relay's clock in the run whose log is lost, and in the run that accepts the loss."""
    relays, accounts = start_mesh(4)
    home, sender, witnesses = relays[1], accounts[1], [relays[0]] + relays[2:]
    require(wait_until(lambda: is_replicated(home, 2), 30), "relay 1 lacks 2 replicas")
    time.sleep(5)
    back_up_keys(home, "backup.tgz")
    for _ in range(3):  # each start raises the generation beyond the backup's
        home.stop()
        home.set_conditions(clock_offset=lost_run_offset)
        require(wait_until(home.start().is_ready, 60), "relay 1 is not ready")
    require(sender.deliver_message("user2", "before", 60) == "delivered", "no delivery before the loss")
    returning = witnesses if do_replicas_return else partition_peers(home, relays)[1]
    home.stop(signal.SIGKILL)
    strangers = [Relay(index).start() for index in range(4, 8)]
    require(wait_until(lambda: all(relay.get_status().get("epoch") for relay in strangers), 60), "a new relay has no epoch")
    for relay in witnesses:
        relay.stop()
    restore_keys(home, "backup.tgz")
    home.update_settings(bootstrap=[get_endpoint(relay) for relay in strangers])
    home.set_conditions(clock_offset=recovery_offset)
    home.start()
    time.sleep(5)
    require(wait_until(lambda: run_command("accept-data-loss", "--yes", "--dir", home.directory, check=False) and wait_until(home.is_ready, 8), 90), "home is not ready")
    reissue_tokens(home)
    require(wait_until(lambda: sender.deliver_message(sender.handle, "between", 60) == "delivered", 60), "no delivery after the loss")
    for relay in returning:
        relay.start()
    if not do_replicas_return:
        is_interrupted = wait_until(lambda: not home.is_ready(), 30)
        finish_trial(not is_interrupted or bool(wait_until(home.is_ready, 40)), describe_relay(home))
    require(wait_until(lambda: all(relay.is_ready() for relay in witnesses), 90), "a witness is not ready")
    time.sleep(5)
    if not home.is_running():
        finish_trial(False, f"the relay has exited: {home.read_log(3)}")
    if not wait_until(lambda: reissue_void_tokens(home) and home.is_ready() and "between" in sender.list_bodies(), 90):
        finish_trial(False, f"the events are {describe_events(sender)}; {describe_relay(home)}")
    log(describe_events(sender))
    outcome = sender.deliver_message("user2", "after", 60)
    if lost_run_offset == "0s" and "relay is restarting" in open(home.log_path).read():
        finish_trial(False, "the relay started below its last generation, and had to restart")
    finish_trial(outcome == "delivered" and "after" in accounts[2].list_bodies(), f"a new send: {outcome}; {describe_relay(home)}")
