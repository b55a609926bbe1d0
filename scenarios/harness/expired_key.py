"""Has a relay of RELEASED_PROGRAMS deliver a message to an upgraded recipient, and waits until its key has expired.

Only the sender's relay has a short retention, of 30 s."""
from . import *


def prepare_relay(index):
    relay = Relay(index)
    if index == 1:
        relay.update_settings(limits={"delivery": {"message_timeout": "15s", "retention": "30s"}})
    return relay


def wait_for_key_expiry():
    stream_messages([(sender, {"to": sender.handle, "body": "filler"})] * 300)  # keys expire by whole chunks
    require(wait_until(lambda: send_until_saved(sender, sender.handle, "filler") and "state" not in sender.get_message(first["id"]), 150), "the key did not expire")


def upgrade_all_relays():
    upgrade_relays(relays)
    require(wait_until(lambda: all(relay.is_ready() for relay in relays), 90), "the upgraded relays are not ready")
    wait_for_key_expiry()


def reuse_key():
    """Returns the final status of a new message with the expired key, and whether it has arrived."""
    saved = send_until_saved(sender, recipient.handle, "alive", idempotency_key="heartbeat")
    require(saved["deadline"] != first["deadline"], "the sender's relay took the send for a repetition")
    require(wait_until(lambda: sender.get_message(saved["id"]).get("state") in ("delivered", "failed"), 30), "the message has no outcome")
    has_arrived = bool(wait_until(lambda: len(recipient.list_bodies()) == 2, 10))
    return sender.get_message(saved["id"]), has_arrived


mesh.PROGRAM = RELEASED_PROGRAM
relays, accounts = start_mesh(4, prepare_relay)
sender, recipient = accounts[1], accounts[2]
first = send_until_saved(sender, recipient.handle, "alive", idempotency_key="heartbeat")
require(wait_until(lambda: recipient.list_bodies() == ["alive"], 30), "the first message did not arrive")
wait_for_key_expiry()
