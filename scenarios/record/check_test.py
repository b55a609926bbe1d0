#!/usr/bin/env python3
"""Usage: check_test.py RECORD. Falsifies a record in several ways, and requires check.py to report each as a violation."""
import os, sys
sys.dont_write_bytecode = True
from check import BOUNDS, Checker, load_records

with open(os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../docs/promises.md")) as file:
    promises = " ".join(file.read().split())
assert not (unstated := [text for text in BOUNDS.values() if text not in promises]), f"docs/promises.md lacks the bounds {unstated}"

records = load_records(sys.argv[1])
baseline = Checker(records)


def is_plain(message):
    """Reports whether message arrived after one send, and no fault or request concerns it."""
    arrivals = baseline.arrivals[message["name"]]
    return arrivals and "recipients" not in message and len(baseline.sends[message["name"]]) == 1 and not message["auto_retry"] and [notice["type"] for notice in baseline.notices[arrivals[0]["id"]]] == ["delivered"] \
        and not any(baseline.list_faults(message[role], message["time"], message["time"] + 2 * baseline.timeout) for role in ("sender", "recipient"))


first, second = next([baseline.arrivals[row["name"]][0] for row in (message, following)] for message in baseline.messages.values()
                     if (following := baseline.messages.get(f"{message['pair']}.{message['number'] + 1}")) and following["recipient"] == message["recipient"] and is_plain(message) and is_plain(following))
reader = {"account": first["owner"], "reader": 0}


def edit_events(types, edit, rows=records):
    return [result for row in rows for result in (edit(row) if row["kind"] == "event" and row["event"].get("id") == first["id"] and row["event"]["type"] in types else [row])]


def set_fields(**fields):
    return lambda row: [{**row, "event": {**row["event"], **fields}}]


def set_send_status(status):
    return [{**row, "status": status} if row["kind"] == "send" and row["name"] == first["name"] else row for row in records]


def delay_event(row):
    return [{**row, "time": row["time"] + 4000}]


def edit_array_events(event_type, edit):
    """Edits the events of one delivery of a message that has reached several recipients."""
    def is_selected(row):
        event = row.get("event", {})
        return (event.get("id"), event.get("type")) == (array_id, event_type) and array_recipient in (event.get("to"), row["account"])

    return [result for row in records for result in (edit(row) if is_selected(row) else [row])]


def edit_histories(edit):
    return [{**row, "events": edit(row["events"])} if row["kind"] == "history" and row["is_final"] else row for row in records]


def set_stranger_marks(is_marked):
    return [set_fields(stranger=is_marked)(row)[0] if row["kind"] == "event" else row for row in records]


def fail_delivery(reason, delivery, *faults):
    return edit_events(("delivered",), set_fields(type="failed", delivery=delivery, reason=reason)) + [{"kind": "fault", **fault} for fault in faults]


array_id, array_recipient = next(events[0]["id"].split("/") for name, events in baseline.arrivals.items() if events and len(events[0].get("recipients", ())) > 1
                                 and [notice["type"] for notice in baseline.notices[events[0]["id"]]] == ["delivered"] and events[0]["owner"] != events[0]["from"])
array_send = next(row for row in records if row["kind"] == "send" and row["status"] == 202 and row["reply"]["id"] == array_id)
block = {"action": "block", "sender": first["from"], "recipient": first["owner"], "start": 0, "time": 1, "has_ended": True}
sign_up = {"kind": "sign_up", "status": 200, "invitation": "a", "account_id": "a", "error": None}
swapped = {first["id"]: second, second["id"]: first}
cases = {
    "lost": edit_events(("message", "delivered"), lambda row: []),
    "false_delivered": edit_events(("message",), lambda row: []),
    "missing_notice": edit_events(("delivered",), lambda row: []),
    "no_sent_event": edit_events(("sent",), lambda row: []),
    "unsaved_send_arrived": edit_events(("sent", "delivered"), lambda row: [], set_send_status(0)),
    "refused_but_sent": set_send_status(429),
    "duplicate": edit_events(("message",), lambda row: [row, row]),
    "corrupted": edit_events(("message",), set_fields(hash="0")),
    "epoch_differs": edit_events(("message",), set_fields(epoch=99)),
    "misdelivered": edit_events(("message",), set_fields(account="other")),
    "false_no": edit_events(("delivered",), set_fields(type="failed", delivery="no", reason="no_route")),
    "never_settled": edit_events(("delivered",), set_fields(type="failed", delivery="unknown", reason="no_route")),
    "forgotten": edit_events(("delivered",), set_fields(type="failed", delivery="unknown", reason="forgotten")),
    "provisional_notice": edit_events(("delivered",), set_fields(type="failed", delivery="unknown", reason="no_route", retry_until="")),
    "failed_after_delivered": edit_events(("delivered",), lambda row: [row, *set_fields(type="failed", delivery="unknown")(row)]),
    "late_notice": edit_events(("message", "delivered"), delay_event),
    "reordered_message": [{**row, "event": swapped.get(row["event"]["id"], row["event"])} if row.get("event", {}).get("type") == "message" else row for row in records],
    "reads_differ": records + [{"kind": "event", "time": 0, **reader, "reader": 9, "event": second}],
    "stale_read": edit_events(("message",), delay_event) + [{"kind": "empty_page", **reader, "start": 3000, "time": 3001}],
    "acknowledgement_lost": records + [{"kind": "ack", **reader, "time": 3000}, {"kind": "first_unacknowledged", **reader, "start": 3001, "time": 3002, "type": "message", "id": first["id"]}],
    "revoked_token_accepted": records + [{"kind": "token_probe", "is_revoked": True, "status": 200}],
    "token_lost": records + [{"kind": "token_probe", "is_revoked": False, "status": 401}],
    "false_delivered of one recipient": edit_array_events("message", lambda row: []),
    "duplicate for one recipient": edit_array_events("message", lambda row: [row, row]),
    "missing_notice for one recipient": edit_array_events("delivered", lambda row: []),
    "delivered_twice": edit_array_events("delivered", lambda row: [row, row]),
    "wrong_recipients": edit_array_events("message", set_fields(recipients=[array_recipient])),
    "history_differs without its oldest event": edit_histories(lambda events: events[1:]),
    "history_differs without its newest event": edit_histories(lambda events: events[:-1]),
    "history_differs in order": edit_histories(lambda events: events[::-1]),
    "conversations_differ": [{**row, "ids": row["ids"][1:]} if row["kind"] == "conversations" else row for row in records],
    "invitation_used_twice": records + [sign_up, {**sign_up, "account_id": "b"}],
    "account_granted_twice": records + [sign_up, {**sign_up, "invitation": "b"}],
    "saved_without_majority": records + [{"kind": "no_majority", "relay": baseline.sends[first["name"]][0]["relay"], "start": 0, "time": 4000}],
    "superseded_without_block": fail_delivery("superseded", "no", block),
    "superseded_without_block after a cancellation without a fault": [row for row in fail_delivery("superseded", "no") if row["kind"] != "fault"]
    + [{"kind": "cancel", "id": first["id"], "start": baseline.messages[first["name"]]["time"], "time": first["time"], "status": 0, "reply": {}}],
    "epoch_differs in the reply to a repeated array": records + [{**array_send, "reply": {**array_send["reply"], "epoch": 99}}],
    "provisional_notice after a majority's reboot": edit_events(("delivered",), set_fields(type="failed", delivery="unknown", reason="no_route", retry_until=""))
    + [{"kind": "fault", "action": "reboot", "account": first["from"], "machines": [0, 1], "start": 0, "time": 4000}],
    "false_stranger": set_stranger_marks(True),
    "unmarked_stranger": set_stranger_marks(False),
    "wrong_moved_to": records + [{"kind": "read_error", **reader, "time": 4000, "status": 403, "reply": {"error": {"moved_to": "0" * 16}}}],
    "stored_ephemeral_message": records + [{"kind": "event", **reader, "time": 4000, "event": {"type": "ephemeral", "name": "late", "from": first["from"]}}],
    "failed_storage_error": fail_delivery("storage_error", "no"),
    "failed_epoch_unavailable": fail_delivery("epoch_unavailable", "unknown"),
}
missed = [name for name, falsified in cases.items() if len(Checker(falsified).findings[name.split()[0], None]) <= len(baseline.findings[name.split()[0], None])]
print(f"{len(cases) - len(missed)} of {len(cases)} falsified records were reported; missed: {missed}")
sys.exit(bool(missed))
