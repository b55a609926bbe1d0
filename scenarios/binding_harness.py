"""The trial of a sender that stops while its backlog drains."""
from delivery_harness import *
from record_harness import restart_relay


def check_backlog_of_recreated_recipient(signal_number):
    relays, accounts = start_cluster([1] * 5, {"all": {"delivery": {"message_timeout": "10s"}}})
    sender, recipient = accounts[1][0], accounts[2][0]
    require(sender.deliver_message(recipient.handle) == "delivered", "the probe was not delivered")
    recipient.relay.stop()
    for _ in range(6):
        results = stream_messages([(sender, {"to": recipient.handle, "body": "x" * 8000, "auto_retry": True})] * 100)
        require(count_results(results) == {"saved": 100}, count_results(results))
    recipient.relay.set_conditions(round_trip="300ms")
    restart_relay(recipient.relay)
    require(wait_until(lambda: len(recipient.list_bodies()) > 2, 60), "the backlog did not start to drain")
    if not IS_CONTROL:
        sender.relay.stop(signal_number)
    received_count = len(recipient.list_bodies()) - 1
    run_command("account", "delete", recipient.handle, "--yes", "--dir", recipient.relay.directory)
    if not IS_CONTROL:
        restart_relay(sender.relay)
    time.sleep(15)
    accounts[2][0] = Client(relays[3], recipient.handle)
    import_graph([hosted[0] for hosted in accounts])
    publish_epoch(relays)
    require(wait_until(accounts[2][0].list_bodies, 90), "nothing reached the new account")
    time.sleep(5)
    forgotten_count = sum(event["reason"] == "forgotten" for event in sender.list_events("types=failed"))
    finish_trial(forgotten_count < 128, f"the former account received {received_count}; {forgotten_count} ended as forgotten")
