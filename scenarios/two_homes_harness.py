"""Helpers for an account that two relays can serve under one key."""
from record_harness import *
from operator_harness import cancel_move_by_force

MESSAGE_TIMEOUT = 20


def start_conflicting_homes():
    """user2 moves from relay 2 to relay 3. Relay 3 stops, and relay 2 cancels the move by force. Returns the relays, the accounts and those two."""
    def prepare_relay(index):
        relay = Relay(index)
        relay.update_settings(limits={"delivery": {"message_timeout": f"{MESSAGE_TIMEOUT}s"}})
        return relay

    relays, accounts = start_mesh(8, prepare_relay)
    move_account(accounts[2], relays[3])
    require(wait_until(lambda: accounts[1].deliver_message("user2") == "delivered", 90), "the probe was not delivered")
    relays[3].stop()
    accounts[2].relay = relays[2]
    cancel_move_by_force(accounts[2])
    return relays, accounts, relays[2], relays[3]


def publish_epochs(relays, accounts, epoch_count):
    for _ in range(epoch_count):
        import_graph(accounts, [f"newcomer{time.monotonic_ns()}"])
        publish_epoch([relay for relay in relays if relay.is_running()], timeout=90)


def has_denial(outcomes):
    return any(delivery == "no" for _, delivery, _ in outcomes)


def list_outcomes_after_hidden_arrival(sender, recipient, hidden_home, stopped_home, after_return=lambda: None):
    """hidden_home receives a message and is lost, with the receipt. stopped_home then answers the sender."""
    if not hidden_home.is_running():
        restart_relay(hidden_home)
    recipient.relay = hidden_home
    require(wait_until(lambda: sender.deliver_message(recipient.handle) == "delivered", 120), "the probe was not delivered")
    hidden_home.set_conditions(round_trip="2s")
    message_id = send_until_saved(sender, recipient.handle, "payment")["id"]
    deadline = time.monotonic() + MESSAGE_TIMEOUT
    require(wait_until(lambda: "payment" in recipient.list_bodies(), 60), "the message did not arrive")
    sender.relay.stop(signal.SIGKILL)
    hidden_home.stop(signal.SIGKILL)
    recipient.relay = stopped_home
    restart_relay(stopped_home)
    after_return()
    time.sleep(max(0, deadline - time.monotonic()))
    sender.relay.start()
    require(wait_until(lambda: any(kind != "failed" or reason == "forgotten" for kind, _, reason in list_outcomes(sender, message_id)), 150), "the message has no final outcome")
    return list_outcomes(sender, message_id)
