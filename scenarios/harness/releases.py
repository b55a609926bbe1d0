"""Set-ups with the programs of an earlier release."""
from . import mesh
from .messages import *

RELEASED_PROGRAM = os.path.abspath(os.path.join(os.environ["RELEASED_PROGRAMS"], "hypermesh")) if "RELEASED_PROGRAMS" in os.environ else None


def upgrade_and_recreate_recipient(prepare=None, **fields):
    """Returns the accounts and the ID of a message that user2 has read. The relay of its sender, user1, is stopped."""
    mesh.PROGRAM = RELEASED_PROGRAM
    relays, accounts = start_mesh(6, prepare)
    sender, recipient = accounts[1], accounts[2]
    require(sender.deliver_message("user2", timeout=60) == "delivered", "the probe was not delivered")
    recipient.relay.set_conditions(round_trip="2s")
    message_id = send_until_saved(sender, "user2", "payment", **fields)["id"]
    require(wait_until(lambda: "payment" in recipient.list_bodies(), 60), "the message did not arrive")
    sender.relay.stop(signal.SIGKILL)
    recipient.relay.set_conditions()
    for relay in relays:
        if relay.is_running():
            relay.stop()
    mesh.PROGRAM = PROGRAM
    upgraded = [relay.start() for relay in relays if relay is not sender.relay and (IS_CONTROL or relay is not recipient.relay)]
    require(wait_until(lambda: all(relay.is_ready() for relay in upgraded), 90), "the upgraded relays are not ready")
    if not IS_CONTROL:
        accounts[2] = Account(relays[3], "user2")
        import_graph(accounts)
        publish_epoch(upgraded)
    return accounts, message_id


def start_mesh_with_short_epochs():
    """The relays run the earlier release, unless IS_CONTROL. Epochs are dropped early."""
    mesh.PROGRAM = PROGRAM if IS_CONTROL else RELEASED_PROGRAM
    limits = {"epoch": {"retention": "30s", "message_lifetime": "20s", "max_epochs": 3}, "delivery": {"message_timeout": "10s"}}
    return start_mesh(5, lambda index: (relay := Relay(index), relay.update_settings(limits=limits))[0])
