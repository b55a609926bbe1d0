"""Has a relay of RELEASED_PROGRAMS forward a send to an upgraded recipient, and lose it. The sender's relay is left stopped."""
from . import *


def prepare_relay(index):
    relay = Relay(index)
    relay.update_settings(limits={"delivery": {"message_timeout": "15s", "retention": "30s"}})
    return relay


def send_payment():
    return send_until_saved(sender, recipient.handle, "payment", idempotency_key="key")


def forward_without_commit():
    """Returns whether the send arrived. Its relay hears from no peer that has it, and then loses its data directory."""
    sender.relay.set_conditions(blocked=[f"127.0.0.1:{7000 + relay.index}" for relay in relays if relay is not recipient.relay])
    recipient.relay.set_conditions(blocked=["127.0.0.1:7001"])
    sender.relay.send_request("POST", sender.path + "/messages", sender.token, {"to": recipient.handle, "body": "payment", "idempotency_key": "key"}, timeout=1)
    has_arrived = wait_until(count_copies, 5)
    sender.relay.stop(signal.SIGKILL)
    shutil.rmtree(sender.relay.directory + "-data")
    return bool(has_arrived)


def reuse_key():
    stream_messages([(sender, {"to": sender.handle, "body": "filler"})] * 20)  # keys expire by whole chunks
    send_payment()
    return count_copies()


def count_copies():
    return recipient.list_bodies().count("payment")


mesh.PROGRAM = RELEASED_PROGRAM
relays, accounts = start_mesh(6, prepare_relay)
sender = accounts[1]
recipient = choose_recipient(sender, accounts)
for attempt_index in range(4):
    if attempt_index:
        sender.relay.set_conditions()
        restart_relay(sender.relay)
    require(wait_until(lambda: sender.deliver_message(recipient.handle) == "delivered", 60), "the probe was not delivered")
    has_arrived = forward_without_commit()
    recipient.relay.set_conditions()
    if has_arrived:
        break
upgrade_relays(relays)
