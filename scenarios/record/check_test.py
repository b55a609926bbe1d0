#!/usr/bin/env python3
"""Usage: check_test.py RECORD. Falsifies a record in several ways, and requires check.py to report each as a violation."""
import concurrent.futures, multiprocessing, os, pathlib, sys
sys.dont_write_bytecode = True
from check import BOUNDS, Checker, load_records

docs_directory = pathlib.Path(__file__).resolve().parents[2] / "docs"
promises = " ".join(word for page in ("promises.md", "reference/api.md", "design/storage.md") for word in (docs_directory / page).read_text().split())
assert not (unstated := [text for text in BOUNDS.values() if text not in promises]), f"the documents lack the bounds {unstated}"

records = load_records(sys.argv[1])
baseline = Checker(records)


def is_plain(message):
    """Reports whether message arrived after one confirmed send, and no option, fault or request concerns it. Each of those can make a falsified outcome correct."""
    arrivals = baseline.arrivals[message["name"]]
    return arrivals and "recipients" not in message and not message["auto_retry"] and not message["accept_by"] and [send["status"] for send in baseline.sends[message["name"]]] == [202] \
        and [notice["type"] for notice in baseline.notices[arrivals[0]["id"]]] == ["delivered"] and not any(rows[arrivals[0]["id"]] for rows in (baseline.cancels, baseline.retries, baseline.statuses)) \
        and not any(baseline.list_faults(message[role], message["time"], message["time"] + 2 * baseline.timeout) for role in ("sender", "recipient"))


def measure_duration(arrival):
    """Returns the seconds from the first row of a message to its last."""
    name = arrival["name"]
    return max(row["time"] for row in (arrival, *baseline.sends[name], *baseline.notices[arrival["id"]])) - baseline.messages[name]["time"]


# The cases count times from the arrival of first, and the checker from its send or notice. Their smallest margin is 1 second.
first, second = min(([baseline.arrivals[row["name"]][0] for row in (message, following)] for message in baseline.messages.values()
                     if (following := baseline.messages.get(f"{message['pair']}.{message['number'] + 1}")) and following["recipient"] == message["recipient"] != message["sender"]
                     and is_plain(message) and is_plain(following)), key=lambda arrivals: measure_duration(arrivals[0]))
reader = {"account": first["owner"], "reader": 0}


def edit_events(types, edit, rows=records):
    return [result for row in rows for result in (edit(row) if row["kind"] == "event" and row["event"].get("id") == first["id"] and row["event"]["type"] in types else [row])]


def set_fields(**fields):
    return lambda row: [{**row, "event": {**row["event"], **fields}}]


def set_send_status(status):
    return [{**row, "status": status, "reply": {"error": {"code": "overloaded", "message": ""}}} if row["kind"] == "send" and row["name"] == first["name"] else row for row in records]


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


def fail_delivery(reason, delivery, *faults, **fields):
    return edit_events(("delivered",), set_fields(type="failed", delivery=delivery, reason=reason, **fields)) + list(faults)


def make_fault(action, start, end, **fields):
    """Returns a fault of the sender of first. start and end count from its arrival."""
    return {"kind": "fault", "action": action, "account": first["from"], "start": first["time"] + start, "time": first["time"] + end, **fields}


def delay_outcome(delay, *faults):
    """The message first arrives, and gets its notice, delay seconds after the notice is due."""
    return edit_events(("message", "delivered"), lambda row: [{**row, "time": first["time"] + due_after + delay}]) + list(faults)


def edit_rows(kind, **fields):
    return [{**row, **fields} if row["kind"] == kind else row for row in records]


def add_send(start, status, code, text="", duration=0, **fields):
    """Adds a refused repetition of first, start seconds after its arrival."""
    time = first["time"] + start
    return records + [{**first_send, "mode": "batch", "start": time, "time": time + duration, "pause": 0, "status": status, "reply": {"error": {"code": code, "message": text, **fields}}}]


def refuse_beside_full_disk(text, replicated_relays, end=22, status=429):
    """Adds a refusal that is 21 seconds after the arrival of first, and a full disk at another relay until end seconds after that arrival."""
    fault = {"kind": "fault", "action": "fill", "relay": -1, "start": first["time"], "time": first["time"] + end, "replicated_relays": replicated_relays}
    return add_send(21, status, "overloaded", text, retry_after_ms=1) + [fault]


def set_accept_by(seconds):
    return [{**row, "accept_by": seconds} if row["kind"] == "message" and row["name"] == first["name"] else row for row in records]


def add_status(**reply):
    return [{"kind": "status", "account": first["from"], "id": first["id"], "start": 3000, "time": 3001, "status": 200, "reply": reply}]


first_send, due_after = baseline.sends[first["name"]][0], baseline.timeout + 30
in_force = {"kind": "fault", "sender": first["from"], "recipient": first["owner"], "start": 0, "confirmed_at": 0, "undone_at": 4000, "time": 4000, "has_ended": True, "status": 200}
elections = make_fault("elections", -10, 4000)
deleting_accounts = {row["account"] for row in baseline.rows["history_deletion_start"]}
deletion = {"account": next(row["account"] for row in baseline.rows["history"] if row["is_final"] and row["events"] and row["account"] not in deleting_accounts),
            "conversation": None, "start": 3000, "time": 3001, "status": 200, "was_ambiguous": False}
array_id, array_recipient = next(events[0]["id"].split("/") for name, events in baseline.arrivals.items() if events and len(events[0].get("recipients", ())) > 1
                                 and [notice["type"] for notice in baseline.notices[events[0]["id"]]] == ["delivered"] and events[0]["owner"] != events[0]["from"])
array_send = next(row for row in records if row["kind"] == "send" and row["status"] == 202 and row["reply"]["id"] == array_id)
sign_up = {"kind": "sign_up", "status": 200, "invitation": "a", "account_id": "a", "error": None}
swapped = {first["id"]: second, second["id"]: first}
last_epoch = baseline.rows["epoch"][-1]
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
    "misdelivered": edit_events(("message",), set_fields(**{"from": first["owner"] + "x"})),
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
    "history_lost without its oldest event": edit_histories(lambda events: events[1:]),
    "history_lost without its newest event": edit_histories(lambda events: events[:-1]),
    "history_order_differs": edit_histories(lambda events: events[::-1]),
    "conversations_differ": [{**row, "ids": row["ids"][1:]} if row["kind"] == "conversations" else row for row in records],
    "invitation_used_twice": records + [sign_up, {**sign_up, "account_id": "b"}],
    "account_granted_twice": records + [sign_up, {**sign_up, "invitation": "b"}],
    "saved_without_majority": records + [{"kind": "no_majority", "relay": baseline.sends[first["name"]][0]["relay"], "start": 0, "time": 4000}],
    "blocked_without_block": fail_delivery("blocked", "no", {**in_force, "action": "block", "undone_at": 1, "time": 1}),
    "failed_superseded after a block": fail_delivery("superseded", "no", {**in_force, "action": "block"}),
    "failed_superseded in elections": fail_delivery("superseded", "no", elections),
    "cancelled_without_request after a refused one": fail_delivery("cancelled", "no", {"kind": "cancel", "id": first["id"], "start": 0, "time": 1, "status": 429, "reply": {}}),
    "reply_differs_from_sent_event": records + [{**array_send, "reply": {**array_send["reply"], "epoch": 99}}],
    "provisional_notice after a majority's reboot": edit_events(("delivered",), set_fields(type="failed", delivery="unknown", reason="no_route", retry_until=""))
    + [{"kind": "fault", "action": "reboot", "account": first["from"], "machines": [0, 1], "start": 0, "time": 4000}],
    "false_stranger": set_stranger_marks(True),
    "unmarked_stranger": set_stranger_marks(False),
    "wrong_moved_to": records + [{"kind": "read_error", **reader, "time": 4000, "status": 403, "reply": {"error": {"moved_to": "0" * 16}}}],
    "stored_ephemeral_message": records + [{"kind": "event", **reader, "time": 4000, "event": {"type": "ephemeral", "name": "late", "from": first["from"]}}],
    "failed_storage_error": fail_delivery("storage_error", "no"),
    "failed_storage_error without a settlement": fail_delivery("storage_error", "unknown", make_fault("freeze", -10, 10)),
    "failed_storage_error after a fault has ended": edit_events(("delivered",), lambda row: set_fields(type="failed", delivery="unknown", reason="storage_error")(row)
                                                                + set_fields(type="settled", delivery="yes")(row)) + [make_fault("freeze", -20, -10)],
    "failed_epoch_unavailable": fail_delivery("epoch_unavailable", "unknown"),
    "failed_epoch_unavailable in elections": fail_delivery("epoch_unavailable", "unknown", elections),
    "failed_without_outage": fail_delivery("no_route", "unknown"),
    "early_failure": fail_delivery("no_route", "unknown", make_fault("pause", -5, -1)),
    "early_failure in elections": fail_delivery("no_route", "unknown", elections, deadline=first["time"] + 10),
    "early_failure before half of the timeout": fail_delivery("no_route", "unknown", make_fault("starve", -10, 10)),
    "late_notice in elections": delay_outcome(10, elections),
    "late_notice after an earlier outage": delay_outcome(10, make_fault("kill", 0, due_after - 6)),
    "late_notice long after an outage": delay_outcome(100, make_fault("kill", 0, due_after)),
    "late_notice before a stalled relay stops": delay_outcome(10, make_fault("stall", 0, due_after + 20, stopped_at=first["time"] + due_after + 15)),
    "read_after_deadline_lacks_notice": delay_outcome(-10) + [{"kind": "empty_page", "account": first["from"], "reader": 0, "start": first["time"] + baseline.timeout + 1, "time": first["time"] + baseline.timeout + 2}],
    "notice_has_unannounced_deadline": edit_events(("delivered",), set_fields(deadline=4000)),
    "settled_without_unknown": edit_events(("delivered",), set_fields(type="settled", delivery="yes")),
    "notice_after_no": edit_events(("delivered",), lambda row: set_fields(type="failed", delivery="no", reason="no_route")(row) * 2),
    "pending_after_notice": records + add_status(state="pending"),
    "unknown_after_no": fail_delivery("no_route", "no") + add_status(state="failed", delivery="unknown"),
    "failed_status_without_event": records + add_status(state="failed", delivery="unknown"),
    "saved_by_refused_request": edit_events(("sent",), set_fields(deadline=first_send["start"] + baseline.timeout - 1)),
    "accepted_after_accept_by": set_accept_by(-1),
    "accepted_after_accept_by with a fast calendar": set_accept_by(-1) + [make_fault("clock", -10, -10, offset=600)],
    "false_send_expired": add_send(1, 410, "send_expired"),
    "repetition_refused_404": add_send(5, 404, "unknown_recipient"),
    "no_retry_after": add_send(1, 429, "overloaded"),
    "refused_without_own_fault": add_send(21, 503, "not_ready", "the handle belongs to another account", retry_after_ms=1),
    "refused_without_own_fault in a batch without a pause": add_send(21, 503, "not_ready", "after the response had started", retry_after_ms=1),
    "refused_without_own_fault in a slow batch without a pause": add_send(21, 503, "not_ready", "after the response had started", duration=2, retry_after_ms=1),
    "refused_without_own_fault beside a full disk that is no replica": refuse_beside_full_disk("the relay's storage is full", []),
    "refused_without_own_fault for load beside a full replica": refuse_beside_full_disk("the relay's send queue is full", [first_send["relay"]]),
    "refused_without_own_fault with 503 beside a full replica": refuse_beside_full_disk("the relay's storage is full", [first_send["relay"]], status=503),
    "refused_without_own_fault long after a full replica": refuse_beside_full_disk("the relay's storage is full", [first_send["relay"]], end=15),
    "wrong_to_id": records + [{**first_send, "reply": {**first_send["reply"], "to": "other"}}],
    "reply_without_recipients": records + [{**array_send, "to": [], "reply": {key: value for key, value in array_send["reply"].items() if key != "recipients"}}],
    "wrong_handle_in_event": edit_events(("message",), set_fields(shown_from="other")),
    "handle_probe_200": edit_rows("handle_probe", is_own=False),
    "handle_probe_403": edit_rows("handle_probe", status=403),
    "blocked_sender_arrived": records + [{**in_force, "action": "block"}],
    "suspended_account_sent": records + [{**in_force, "action": "suspend"}],
    "refused_stranger_arrived": set_stranger_marks(True) + [{**in_force, "action": "policy", "change": {"accept": "followed"}}],
    "setting_regressed": edit_rows("register_read", value=0),
    "setting_regressed to an ambiguous write": [{**row, "was_ambiguous": True} if row["kind"] == "register_write" else row for row in records]
    + [{**baseline.rows["register_read"][0], "start": 4000, "time": 4001, "value": 1}],
    "history_lost long after an ambiguous deletion": [{**row, "events": []} if row["kind"] == "history" and row["is_final"] and row["account"] == deletion["account"] else row for row in records]
    + [{"kind": kind, **deletion, "start": 0, "time": 0, "was_ambiguous": True} for kind in ("history_deletion_start", "history_deletion")],
    "handle_probe_403 in a partition long after a rename": records + [
        {**last_epoch, "number": last_epoch["number"] + 1, "time": 3000, "handles": {**last_epoch["handles"], "user0": "renamed"}},
        {"kind": "fault", "action": "partition", "start": 3999, "time": 4002},
        {"kind": "handle_probe", "account": "user0", "handle": "renamed", "start": 4000, "time": 4001, "status": 403, "is_own": False}],
    "history_evicted": records + [{"kind": "history_evicted"}],
    "deleted_history_returned": [{**row, "start": 4000, "time": 4001} if row["kind"] == "history" else row for row in records]
    + [{"kind": kind, **deletion} for kind in ("history_deletion_start", "history_deletion")],
    "revoked_token_added_again": records + [{"kind": "revoked_token_put", "status": 201}],
    "restricted_token_revoked_another": edit_rows("restricted_probe", status=200),
    "revoked_stream_got_later_event": records + [{"kind": "token_stream_event", "token_id": baseline.rows["token_delete"][0]["token_id"], "created_id": baseline.rows["token_put"][-1]["token_id"]}],
    "not_drained": edit_rows("drained", is_settled=False),
}


def is_reported(name):
    key = name.split()[0], None
    return len(Checker(cases[name]).findings[key]) > len(baseline.findings[key])


with concurrent.futures.ProcessPoolExecutor(min(8, len(os.sched_getaffinity(0))), multiprocessing.get_context("fork")) as pool:
    missed = [name for name, result in zip(cases, pool.map(is_reported, cases)) if not result]
print(f"{len(cases) - len(missed)} of {len(cases)} falsified records were reported; missed: {missed}")
sys.exit(bool(missed))
