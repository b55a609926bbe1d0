#!/usr/bin/env python3
"""Usage: check.py RECORD [MESSAGE_NAME...]. Checks a record of load.py against docs/promises.md, or prints messages' timelines.

A finding is a VIOLATION, which gives exit status 1, unless the manual states it as a bound. BOUNDS quotes those statements."""
import bisect, collections, itertools, json, math, re, sys
sys.dont_write_bytecode = True
from deliveries import add_suffix, split_deliveries

BOUNDS = {
    "sender_relay_down": "The sender's relay is down, or is still waiting for its peers after a start",
    "rebooted_or_moved": "The relay has rebooted, or the account has moved",
    "calendar_stepped": "The relay restarts after its calendar has stepped forward",
    "wrong_calendar": "A calendar clock is wrong or steps",
    "no_record": "No relay can know whether the message arrived",
    "unconfirmed_send": "A send ends in `unavailable`, a timeout or a broken connection",
    "retry": "A failed message is retried",
    "retry_after_no": "unless its sender requests a `retry`",
    "retry_epoch": "A message is retried after a `failed` event, by request or with `auto_retry`",
    "own_epoch": "That holds for the relay's own epoch",
    "passing_handle": "It gets 503 once the relay knows that the account will lose the handle",
    "hidden_epoch": "or while a partition hides the epoch",
    "uncommitted_receipt": "or its receipt cannot be committed",
    "full_replica": "A replica that is short of space tells each owner its share. The owner keeps its accounts within that",
    "paused_batch": "The next line gets 503 `not_ready`, and the stream ends",
    "renamed_recipient": "a rename can hide its `to_id`",
    "slow_calendar": "With a slow calendar, a start in the last 20 s before a `deadline` gives it up to 20 s after that",
    "late_epoch": "A relay loads an epoch late",
}
NOTICE_TYPES, CONTENT_TYPES = ("delivered", "failed", "settled"), ("message", "sent")
STOP_ACTIONS = ("kill", "term", "reboot", "power", "stall", "wipe", "rollback", "pause", "start")
RECONNECTION_TIME = 5  # seconds that a reader needs after an outage, as in internal/lab/history
CLOCK_TOLERANCE = 0.01  # seconds between the calendar and the monotonic times of the record
NOTICE_MARGIN = 30  # seconds beyond message_timeout, as between the default 270 s and P1's 5 minutes
NOTICE_LEAD = 6  # seconds before message_timeout at which a message can expire
PROVISIONAL_DELAY = 20  # seconds from a reboot or move to its provisional notices
BATCH_PAUSE = 1  # seconds without a line that end a batch
RECOVERY_TIME = 20  # seconds after a fault in which sends may still be refused
ACTIVATION_TIME = 10  # seconds from its publication in which a relay without a fault activates an epoch
OUTAGE_CAUSES = ("has no majority", "no machine that has a copy", "cannot trust its copy")
STORAGE_CAUSES = ("the relay's storage", "too many unacknowledged events")
SPACE_REPORT_TIME = 3  # seconds in which a replica notices free space, and tells the owners of its logs
ELECTION_MARGIN = 2  # seconds in which a machine may not yet know that its leader is gone
REPORTED_COUNTERS = ("delivery_checkpoints", "delivery_archived_runs", "delivery_restored_pairs")


def is_ambiguous(request):
    return request["status"] in (0, 500) or request["status"] == 503 and request["reply"]["error"]["code"] != "not_ready"


def is_delivered(notice):
    return notice.get("delivery", "yes") == "yes"


def group_by(rows, get_key):
    groups = collections.defaultdict(list)
    for row in rows:
        groups[get_key(row)].append(row)
    return groups


def get_reader(row):
    return row["account"], row["reader"]


class Checker:
    """findings maps (name, key of BOUNDS or None) to descriptions."""

    def __init__(self, records):
        self.findings, self.statistics = collections.defaultdict(list), collections.Counter()
        self.rows = rows = group_by(split_deliveries(records, self.report), lambda row: row["kind"])
        self.timeout, self.homes = rows["options"][0]["message_timeout"], group_by(rows["home"], lambda row: row["account"])
        self.messages, self.sends = {row["name"]: row for row in rows["message"]}, group_by(rows["send"], lambda row: row["name"])
        self.retries, self.cancels, self.statuses = (group_by(rows[kind], lambda row: row["id"]) for kind in ("retry", "cancel", "status"))
        self.streams = group_by(({**row["event"], "time": row["time"], "owner": row["account"], "reader": row["reader"]} for row in rows["event"]), lambda event: (event["owner"], event["reader"]))
        self.events = [event for account in self.homes for event in self.streams[account, 0]]
        self.arrivals, self.sent_events = (group_by((event for event in self.events if event["type"] == kind), lambda event: event["name"]) for kind in CONTENT_TYPES)
        self.notices = group_by((event for event in self.events if event["type"] in NOTICE_TYPES), lambda event: event["id"])
        self.handles = {row["number"]: row["handles"] for row in rows["epoch"]}
        self.empty_pages, self.retried_names = group_by(rows["empty_page"], get_reader), set()
        self.check_reads()
        for message in self.messages.values():
            self.check_message(message)
        self.check_order()
        self.check_histories()
        self.check_ephemeral_messages()
        self.check_strangers()
        self.check_moves()
        self.check_sign_ups()
        self.check_outages()
        self.check_tokens()
        self.check_registers()
        self.check_policies()
        self.check_refusals()
        self.check_relays()

    def report(self, name, *details, bound=None):
        self.findings[name, bound or None].append(" ".join(map(str, details)))

    def list_faults(self, account, start, end, includes_groups=False):
        """Returns the faults of account and of its homes between start and end. Those of one machine of a group count only with includes_groups."""
        moves = self.homes[account]
        hosts = {row["relay"] for row in moves if start < row["time"] <= end} | {[row["relay"] for row in moves if row["time"] <= start or row is moves[0]][-1]}
        hosts |= {row.get("proxy") for row, later in zip(moves, [*moves[1:], {"time": math.inf}]) if row["time"] <= end and later["time"] >= start} - {None}
        return [fault for fault in self.rows["fault"] if fault["start"] <= end and fault["time"] >= start and (fault.get("account") == account or fault.get("relay") in hosts and (includes_groups or not fault.get("is_group")))]

    def list_partitions(self, start, end):
        return [fault for fault in self.rows["fault"] if fault["action"] == "partition" and fault["start"] <= end and fault["time"] >= start]

    def check_reads(self):
        complete = set(map(get_reader, self.rows["read_complete"]))
        for account in self.homes:
            if (account, 0) not in complete:
                self.report("account_unreadable_at_end", account)

        def list_contents(reader):
            return [(event["type"], event["id"], event["hash"], event["epoch"]) for event in self.streams[reader] if event["type"] in CONTENT_TYPES]

        def list_final_outcomes(reader):
            events, outcomes = self.streams[reader], {}
            saved_ids = {event["id"] for event in events if event["type"] == "sent"}
            for event in events:
                if event["type"] in NOTICE_TYPES and event["id"] in saved_ids and outcomes.get(event["id"]) != "yes":
                    outcomes[event["id"]] = event.get("delivery", "yes")
            return set(outcomes.items())

        for reader in complete | set(self.streams):
            contents, expected = list_contents(reader), list_contents((reader[0], 0))
            if contents != (expected if reader in complete else expected[:len(contents)]):
                self.report("reads_differ", reader)
            elif reader in complete and (differences := list_final_outcomes(reader) ^ list_final_outcomes((reader[0], 0))):
                self.report("final_outcomes_differ", reader, sorted(differences)[:2])
        seen_at = {(*reader, event["type"], event.get("id")): event["time"] for reader, events in self.streams.items() for event in events}
        acknowledgements = group_by(self.rows["ack"], get_reader)
        for row in self.rows["first_unacknowledged"]:
            if any(seen_at.get((*get_reader(row), row["type"], row["id"]), math.inf) < ack["time"] <= row["start"] for ack in acknowledgements[get_reader(row)]):
                self.report("acknowledgement_lost", get_reader(row), row["time"])
        # A read that starts after the sender or another reader has learnt of an arrival cannot end before that message.
        readers = group_by(self.streams, lambda reader: reader[0])
        for event in (event for events in self.arrivals.values() for event in events):
            times = {reader: seen_at.get((*reader, "message", event["id"]), math.inf) for reader in readers[event["owner"]]}
            known_at = min([*times.values(), *(notice["time"] for notice in self.notices[event["id"]] if is_delivered(notice))])
            for reader, time in times.items():
                if time > known_at and any(known_at < page["start"] and page["time"] < time for page in self.empty_pages[reader]):
                    self.report("stale_read", event["name"], reader)
        for name in (set(self.arrivals) | set(self.sent_events)) - set(self.messages):
            self.report("phantom", name)
        for event in self.events:
            if event["type"] == "data_loss" or event.get("recovered"):
                self.report("data_loss", event["owner"])
        for row in self.rows["read_error"]:
            if "moved_to" not in row["reply"].get("error", {}):
                self.report(f"read_refused_{row['status']}", row["time"], get_reader(row), row["reply"])

    def check_message(self, message):
        name, sender, recipient = message["name"], message["sender"], message["recipient"]
        seen, own = self.arrivals[name], self.sent_events[name]
        attempts = [row for row in self.sends[name] if row["hash"] == message["hash"]]
        saved = [row for row in attempts if row["status"] == 202]
        ids = {row["reply"]["id"] for row in saved} | {event["id"] for event in seen + own}
        self.statistics.update(messages=1, in_arrays="recipients" in message, saved=bool(saved), seen=bool(seen), repeated_keys=len(saved) > 1)
        for row in self.sends[name]:
            self.statistics[f"send_{row['status']}"] += 1
            if row["hash"] != message["hash"] and row["status"] == 202:
                self.report("conflict_accepted", name)
            elif row["status"] == 202:
                if message["accept_by"]:
                    self.check_calendar_time("accepted_after_accept_by", message, row["time"], lambda offset: row["start"] + offset <= message["time"] + message["accept_by"])
                if row["reply"].get("to", recipient) != recipient:
                    self.report("wrong_to_id", name, row["reply"])
                if "recipients" in message and "recipients" not in row["reply"]:
                    self.report("reply_without_recipients", name, bound=row is not attempts[0] and self.has_changed_handle(row, message["time"]) and "renamed_recipient")
            elif row["status"] == 410:
                self.check_calendar_time("false_send_expired", message, row["time"], lambda offset: row["time"] + offset >= message["time"] + (message["accept_by"] or math.inf))
            elif row["status"] in (400, 401, 403, 404, 409, 500) and "moved_to" not in row["reply"]["error"] and not (row["status"] == 409 and row["hash"] != message["hash"]):
                if any(earlier["time"] < row["start"] for earlier in saved + own):
                    self.report(f"repetition_refused_{row['status']}", name, row["to"], row["reply"])
                elif not self.is_refusal_correct(message, row):
                    self.report(f"valid_send_refused_{row['status']}", name, row["to"], row["reply"])
        if own:  # the deadline tells which request has saved the message
            starts = [row["start"] for row in attempts if row["status"] == 202 or is_ambiguous(row)]
            self.check_calendar_time("saved_by_refused_request", message, own[0]["time"], lambda offset: min(starts, default=math.inf) + offset <= own[0]["deadline"] - self.timeout)
        conditions = {
            "refused_but_sent": (seen or own) and not saved and not any(map(is_ambiguous, attempts)),
            "duplicate": len(seen) > 1,
            "duplicate_sent_event": len(own) > 1,
            "two_ids": len(ids) > 1,
            "no_sent_event": saved and not own,
            "unsaved_send_arrived": seen and not saved and not own,
            "corrupted": any(event["hash"] != message["hash"] for event in seen + own),
            "misdelivered": any((event["owner"], event["from"]) != (recipient, sender) for event in seen)
            or any((event["owner"], event["to"]) != (sender, recipient) for event in own),
        }
        for finding in filter(conditions.get, conditions):
            self.report(finding, name)
        if saved or own:
            self.check_outcomes(message, min(ids), min(row["time"] for row in saved + own), saved, own)

    def list_clock_offsets(self, account, end):
        return [fault["offset"] for fault in self.list_faults(account, 0, end) if "offset" in fault]

    def check_calendar_time(self, finding, message, end, is_correct):
        """Reports finding unless is_correct(offset) holds for a right calendar. It is a bound if that holds for an offset of the sender's relay before end."""
        def is_nearly_correct(offset):
            return is_correct(offset - CLOCK_TOLERANCE) or is_correct(offset + CLOCK_TOLERANCE)

        if not is_nearly_correct(0):
            self.report(finding, message["name"], bound=any(map(is_nearly_correct, self.list_clock_offsets(message["sender"], end))) and "wrong_calendar")

    def has_changed_handle(self, send, start):
        """Reports whether a handle of send has had another owner, or none, in an epoch that its relay can have held since start."""
        epochs = [row for row in self.rows["epoch"] if row["start"] < send["time"]]
        epochs = epochs[max(0, sum(row["time"] + ACTIVATION_TIME < start for row in epochs) - 1):]
        names = send["to"] if isinstance(send["to"], list) else [send["to"]]
        return len({frozenset(item for item in row["handles"].items() if item[1] in names) for row in epochs}) > 1

    def describe_faults(self, account, start, end):
        """Returns the actions of all faults that concern account between start and end, or "" without any."""
        actions = {"group_" * fault.get("is_group", False) + fault["action"] for fault in self.list_faults(account, start, end, includes_groups=True)}
        return ",".join(sorted(actions | {"partition" for _ in self.list_partitions(start, end)}))

    def is_cut_off(self, account, start, end):
        """Reports whether the account's relay has lost links to other relays between start and end."""
        return bool(self.list_partitions(start, end)) or any(fault["action"] in ("isolate", "stall", "cut") for fault in self.list_faults(account, start, end, includes_groups=True))

    def is_handle_hidden(self, probe, epochs):
        """Reports whether the relay has been cut off, with no gap of ACTIVATION_TIME, from the epoch that assigned the handle until probe."""
        assigned_at = [later["time"] for earlier, later in zip(epochs, epochs[1:]) if earlier["handles"][probe["account"]] != probe["handle"]]
        return bool(assigned_at) and all(self.is_cut_off(probe["account"], time, time + ACTIVATION_TIME) for time in range(math.floor(assigned_at[-1]), math.ceil(probe["start"]) - ACTIVATION_TIME + 1))

    def may_fail_to_commit(self, account, time):
        """Reports whether the account's log has lacked its disk or its other copies just before time. No partition between homes splits a group."""
        is_single = any(row["relay"] >= self.rows["options"][0]["groups"] for row in self.homes[account])
        return is_single and self.is_cut_off(account, time - RECONNECTION_TIME, time) \
            or any(fault["action"] == "freeze" or "machines" in fault for fault in self.list_faults(account, time - RECONNECTION_TIME, time))

    def postpone_for_outages(self, account, due_at):
        """Returns when a notice is due instead, if the account's relay is down in the last RECONNECTION_TIME seconds before due_at."""
        ends = [fault["time"] for fault in self.list_faults(account, due_at - RECONNECTION_TIME, due_at) if fault["action"] in STOP_ACTIONS and fault.get("stopped_at", 0) <= due_at]
        return self.postpone_for_outages(account, max(ends) + NOTICE_MARGIN) if ends else due_at

    def may_lose_ages(self, fault):
        """Reports whether fault is a reboot or a move. For a group, that takes the processes of all voters of a shard."""
        if "machines" in fault:
            return len(fault["machines"]) >= self.rows["options"][0]["group_voters"]
        return fault["action"] in ("reboot", "power", "move", "adopt") or fault.get("variant") == "image"

    def is_refusal_correct(self, message, send):
        """Reports whether the epoch that the refusal names lacks a handle of send, or the sender was suspended."""
        error = send["reply"]["error"]
        if "suspended" in error["message"]:
            return any(fault["action"] == "suspend" and fault["sender"] == message["sender"] and fault["start"] <= send["time"] and send["start"] <= fault["time"] for fault in self.rows["fault"])
        match = re.search(r'"(.+?)".* in epoch (\d+)', error["message"])
        if not match or error["code"] not in ("unknown_recipient", "recipient_changed"):
            return False
        handle, number = match[1], int(match[2])
        is_active = any(row["number"] == number and send["time"] >= row["start"] for row in self.rows["epoch"])
        owner = next((name for name, listed in self.handles[number].items() if listed == handle), None)
        has_later_owner = any(handle in row["handles"].values() and row["number"] > number and row["time"] + ACTIVATION_TIME < send["start"] for row in self.rows["epoch"])
        if has_later_owner and not any(handle in row["handles"].values() and row["number"] < number for row in self.rows["epoch"]):
            self.report("handle_of_active_epoch_unknown", message["name"], error["message"], bound=self.describe_faults(message["sender"], send["start"] - ACTIVATION_TIME, send["time"]) and "own_epoch")
        return is_active and (owner is None) == (error["code"] == "unknown_recipient")

    def has_earlier_retry(self, message, send):
        """Reports whether a delivery of message was retried before the reply to send, which then describes that retry."""
        message_id = send["reply"]["id"]
        ids = [add_suffix(message_id.split("/")[0], recipient) for recipient in message.get("recipients", ())] or [message_id]
        return any(row["start"] < send["time"] for other in ids for row in self.retries[other]) \
            or message["auto_retry"] and any("retry_until" in notice for other in ids for notice in self.notices[other])

    def check_outcomes(self, message, message_id, saved_at, saved, own):
        name, sender, recipient = message["name"], message["sender"], message["recipient"]
        seen, notices = self.arrivals[name], self.notices[message_id]
        retries = [row for row in self.retries[message_id] if row["status"] == 202 or is_ambiguous(row)]
        self.statistics.update("_".join(filter(None, map(notice.get, ("type", "delivery", "reason")))) for notice in notices)
        if retries and any(notice["type"] == "failed" and not (message["auto_retry"] and "retry_until" in notice) for notice in notices):
            self.retried_names.add(name)
        if len({event["epoch"] for event in seen + own}) > 1:
            is_overdue = any("retry_until" in notice for notice in notices)
            self.report("epoch_differs", name, bound=(retries or message["auto_retry"] and is_overdue) and "retry_epoch")
        for row in saved if own else ():
            if (row["reply"]["epoch"], row["reply"]["deadline"]) != (own[0]["epoch"], own[0]["deadline"]):
                self.report("reply_differs_from_sent_event", name, bound=self.has_earlier_retry(message, row) and "retry_epoch")
        for event in seen + own:
            peer, shown = (sender, event.get("shown_from")) if event["type"] == "message" else (recipient, event.get("shown_to"))
            if shown and "recipients" not in event and not any(handles[peer] == shown for number, handles in self.handles.items() if number >= event["epoch"]):
                self.report("wrong_handle_in_event", name, shown)
        if not notices:
            return self.report("missing_notice" if seen else "lost", name)
        first_time, expired_at = min(event["time"] for event in notices + seen), saved_at + self.timeout
        if first_time > expired_at + NOTICE_MARGIN:
            self.report("late_notice", name, round(first_time - saved_at), self.describe_faults(sender, expired_at, first_time),
                        bound=first_time <= self.postpone_for_outages(sender, expired_at + NOTICE_MARGIN) and "sender_relay_down")
        if first_time > expired_at and (pages := [page for page in self.empty_pages[sender, 0] if expired_at < page["start"] and page["time"] < first_time]):
            is_slow = self.list_clock_offsets(sender, first_time) and any(
                self.may_lose_ages(fault) and pages[-1]["start"] < fault["time"] + PROVISIONAL_DELAY for fault in self.list_faults(sender, message["time"], first_time))
            self.report("read_after_deadline_lacks_notice", name, round(pages[-1]["start"] - expired_at, 1), self.describe_faults(sender, message["time"], first_time), bound=is_slow and "slow_calendar")
        if sum(map(is_delivered, notices)) > 1:
            self.report("delivered_twice", name)
        if any(map(is_delivered, notices)):
            if not seen:
                self.report("false_delivered", name)
        elif notices[-1].get("reason") == "forgotten":
            has_new_key = any(fault["action"] == "rotate" for fault in self.list_faults(recipient, saved_at, notices[-1]["time"]))
            self.report("forgotten", name, bound=has_new_key and "no_record")
        elif notices[-1]["delivery"] == "unknown":
            self.report("never_settled", name)
        known_deadlines = {(own or [saved[0]["reply"]])[0]["deadline"], *(row["reply"]["deadline"] for row in retries if row["status"] == 202)}
        for row in retries:
            if row["status"] == 202 and not any(notice["deadline"] >= row["reply"]["deadline"] or is_delivered(notice) for notice in notices):
                self.report("retry_without_notice", name)
            failures = [notice for notice in notices if notice["type"] == "failed" and notice["time"] < row["start"] and "retry_until" not in notice]
            if row["status"] == 202 and failures and row["reply"]["deadline"] <= failures[-1]["deadline"] and not any(map(is_delivered, notices)):
                self.report("retry_deadline_not_later", name)
        if not any(map(is_ambiguous, retries)) and any(notice["deadline"] not in known_deadlines for notice in notices):
            self.report("notice_has_unannounced_deadline", name)
        if seen and any(notice.get("delivery") == "no" for notice in notices):
            self.report("false_no", name, bound=notices[-1].get("delivery") != "no" and any(row["start"] < seen[0]["time"] for row in retries) and "retry_after_no")
        for index, notice in enumerate(notices):
            self.check_notice(message, notice, saved_at)
            if any(map(is_delivered, notices[:index])) and not is_delivered(notice):
                self.report("failed_after_delivered", name)
            if notice["type"] == "settled" and not any(earlier.get("delivery") == "unknown" for earlier in notices[:index]):
                self.report("settled_without_unknown", name)
            if any(earlier.get("delivery") == "no" and earlier["deadline"] == notice["deadline"] for earlier in notices[:index]):
                self.report("notice_after_no", name)
        for row in self.statuses[message_id] + self.cancels[message_id] + self.retries[message_id]:
            reply = row["reply"]
            if row["status"] in (400, 401, 404, 500) and saved_at < row["start"]:
                self.report(f"{row['kind']}_refused_{row['status']}", name, reply)
            if row["status"] != 200:
                continue
            if reply["state"] == "delivered" and not seen:
                self.report("false_delivered_status", name)
            is_retried_later = any(is_ambiguous(retry) or retry["time"] > row["start"] for retry in retries)
            if reply.get("delivery") == "no" and seen and not is_retried_later:
                self.report("false_no_status", name)
            if row["kind"] == "cancel" and (reply["state"] == "pending" or "retry_until" in reply) and not any(retry["start"] < row["time"] for retry in retries):
                self.report("cancel_ignored", name)
            if reply["state"] != "delivered" and any(is_delivered(notice) and notice["time"] < row["start"] for notice in notices):
                self.report("status_regressed", name)
            if not retries and reply["state"] == "pending" and any(notice["time"] < row["start"] for notice in notices):
                self.report("pending_after_notice", name, self.describe_faults(sender, notices[0]["time"] - 3, row["time"]))
            if not retries and reply.get("delivery") == "unknown" and any(notice.get("delivery") == "no" and notice["time"] < row["start"] for notice in notices):
                self.report("unknown_after_no", name)
            if not retries and reply["state"] == "failed" and not any(notice["type"] == "failed" for notice in notices):
                self.report("failed_status_without_event", name, reply.get("reason"))

    def check_notice(self, message, notice, saved_at):
        name, sender, recipient, reason = message["name"], message["sender"], message["recipient"], notice.get("reason")
        if (notice["owner"], notice["to"]) != (sender, recipient):
            self.report("misdelivered_notice", name)
        if notice["type"] != "failed":
            return
        faults, recipient_faults = (self.list_faults(account, message["time"], notice["time"]) for account in (sender, recipient))
        policies = [fault for fault in self.rows["fault"] if fault.get("recipient") == recipient and fault.get("sender", sender) == sender
                    and fault["start"] <= notice["time"] and (fault["time"] >= message["time"] or not fault["has_ended"])]
        has_stepped = any(fault["action"] in STOP_ACTIONS for fault in faults) and any(fault["action"] == "clock" for fault in faults)
        provisional_bound = "retry_until" in notice and (any(map(self.may_lose_ages, faults)) and "rebooted_or_moved" or has_stepped and "calendar_stepped")
        if "retry_until" in notice and not message["auto_retry"]:
            self.report("provisional_notice", name, bound=provisional_bound)
        if reason == "cancelled":
            if not any(row["status"] == 200 or is_ambiguous(row) for row in self.cancels[notice["id"]]):
                self.report("cancelled_without_request", name, [row["status"] for row in self.cancels[notice["id"]]])
            return
        if reason == "blocked":
            if not any(later.get("delivery") == "no" for later in self.notices[notice["id"]]) or not any(fault["action"] == "block" or fault["change"] == {"accept": "followed"} for fault in policies):
                self.report("blocked_without_block", name)
            return
        deadline = message["time"] + self.timeout if self.list_clock_offsets(sender, notice["time"]) else notice["deadline"]
        if reason == "storage_error":  # a receipt that is not committed by the deadline is shown as a failure, and then as a settlement
            has_arrived = notice["delivery"] == "unknown" and any(map(is_delivered, self.notices[notice["id"]]))
            self.report("failed_storage_error", name, self.describe_faults(sender, notice["time"] - RECONNECTION_TIME, notice["time"]),
                        bound=has_arrived and self.may_fail_to_commit(sender, notice["time"]) and "uncommitted_receipt")
        elif reason in ("superseded", "data_loss", "key_unusable", "unsupported"):
            self.report("failed_" + reason, name, self.describe_faults(sender, notice["time"] - 20, notice["time"]))
        elif reason == "epoch_unavailable":
            self.report("failed_" + reason, name, bound=any(fault["action"] in (*STOP_ACTIONS, "move") for fault in faults + recipient_faults) and "late_epoch")
        if message["auto_retry"] and "retry_until" not in notice and reason not in ("forgotten", "storage_error"):
            self.report("auto_retry_ignored", name, reason)
        if not (faults or recipient_faults or policies or self.list_partitions(message["time"], notice["time"])):
            self.report("failed_without_outage", name, reason)
        if notice["time"] < deadline - NOTICE_LEAD:
            self.report("early_failure", name, round(deadline - notice["time"]), reason, self.describe_faults(sender, 0, notice["time"]), bound=provisional_bound)

    def check_policies(self):
        """A send that starts after a confirmed block, refusal of strangers or suspension must not pass before that is undone."""
        by_recipient, by_sender = group_by(self.messages.values(), lambda row: row["recipient"]), group_by(self.messages.values(), lambda row: row["sender"])
        for fault in (fault for fault in self.rows["fault"] if "undone_at" in fault):
            for message in by_sender[fault["sender"]] if fault["action"] == "suspend" else by_recipient[fault["recipient"]]:
                if not fault["confirmed_at"] < message["time"] < fault["undone_at"]:
                    continue
                self.statistics["sends_during_" + fault["action"]] += 1
                arrivals = [event for event in self.arrivals[message["name"]] if event["time"] < fault["undone_at"]]
                if fault["action"] == "suspend" and fault["status"] == 200 and any(row["status"] == 202 and row["time"] < fault["undone_at"] for row in self.sends[message["name"]]):
                    self.report("suspended_account_sent", message["name"])
                elif fault["action"] == "block" and message["sender"] == fault["sender"] and arrivals:
                    self.report("blocked_sender_arrived", message["name"])
                elif fault.get("change") == {"accept": "followed"} and any(event.get("stranger") for event in arrivals):
                    self.report("refused_stranger_arrived", message["name"])
            if fault.get("change") == {"accept": "requests"}:
                counts = collections.Counter(message["sender"] for message in by_recipient[fault["recipient"]] if fault["confirmed_at"] < message["time"]
                                             for event in self.arrivals[message["name"]] if event.get("stranger") and event["time"] < fault["undone_at"])
                if max(counts.values(), default=0) > 10:
                    self.report("over_10_requests", fault["recipient"], counts)

    def check_registers(self):
        """Reads of a setting with one writer must be linearizable."""
        writes = group_by(self.rows["register_write"], lambda row: row["account"])
        for account, reads in group_by(self.rows["register_read"], lambda row: row["account"]).items():
            known = sorted((row["time"], row["value"]) for row in reads + [row for row in writes[account] if row["status"] == 200])
            times, highest = [time for time, _ in known], list(itertools.accumulate((value for _, value in known), max))
            for row in reads:
                self.statistics["register_reads"] += 1
                if (count := bisect.bisect_left(times, row["start"])) and row["value"] < highest[count - 1]:
                    self.report("setting_regressed", account, row["time"], row["value"], highest[count - 1], self.describe_faults(account, row["start"] - 15, row["time"]))
        for row in self.rows["register_write"] + self.rows["token_put"] + self.rows["token_delete"] + self.rows["history_deletion"]:
            self.statistics[row["kind"]] += 1
            if row["status"] >= 300 and not (row["kind"] == "token_delete" and row["status"] == 404 and row["was_ambiguous"]):
                self.report(f"{row['kind']}_refused_{row['status']}", row)
        for row in self.rows["revoked_token_put"]:
            if row["status"] != 409:
                self.report("revoked_token_added_again", row)
        for row in self.rows["handle_probe"]:
            self.statistics[f"handle_probe_{row['status']}"] += 1
            epochs = [epoch for epoch in self.rows["epoch"] if epoch["start"] < row["time"]]
            recent = epochs[max(0, sum(epoch["time"] + ACTIVATION_TIME < row["start"] for epoch in epochs) - 1):]
            is_current = all(epoch["handles"][row["account"]] == row["handle"] for epoch in recent) or not row["handle"]
            if row["status"] == 200 and not row["is_own"] or row["status"] in (400, 401, 404, 500) or row["status"] == 403 and is_current:
                self.report(f"handle_probe_{row['status']}", row, self.describe_faults(row["account"], row["start"] - ACTIVATION_TIME, row["time"]),
                            bound=row["status"] == 403 and self.is_handle_hidden(row, epochs) and "hidden_epoch")
        for row in self.rows["restricted_probe"]:
            if row["status"] == 200:
                self.report("restricted_token_revoked_another", row)
        revoked_at, created_at = {row["token_id"]: row["time"] for row in self.rows["token_delete"]}, {row["token_id"]: row["start"] for row in self.rows["token_put"]}
        for row in self.rows["token_stream_event"]:
            if created_at.get(row["created_id"], 0) > revoked_at.get(row["token_id"], math.inf):
                self.report("revoked_stream_got_later_event", row)

    def check_refusals(self):
        """A temporary refusal needs retry_after_ms, and a fault of the sender's home or a rename."""
        for row in self.rows["send"]:
            if row["status"] in (429, 503) and row["name"] in self.messages:
                error = row["reply"]["error"]
                if not error.get("retry_after_ms"):
                    self.report("no_retry_after", row["name"], error)
                if error["code"] != "predecessor_refused" and not self.describe_faults(self.messages[row["name"]]["sender"], row["start"] - RECOVERY_TIME, row["time"]):
                    is_full = row["status"] == 429 and any(cause in error["message"] for cause in STORAGE_CAUSES) and any(
                        row["relay"] in fault.get("replicated_relays", ()) and fault["start"] < row["time"] and row["start"] < fault["time"] + SPACE_REPORT_TIME for fault in self.rows["fault"])
                    has_paused = row["mode"] == "batch" and row["pause"] >= BATCH_PAUSE - CLOCK_TOLERANCE and "after the response had started" in error["message"]
                    is_passing = "the handle no longer names the same account" in error["message"] and self.has_changed_handle(row, row["start"])
                    self.report("refused_without_own_fault", row["name"], row["time"], error["message"], bound=is_passing and "passing_handle" or is_full and "full_replica" or has_paused and "paused_batch")

    def check_order(self):
        """Compares each pair's arrivals with the order in which its client sent, and with that of its sent events."""
        abandoned = {row["name"] for row in self.rows["abandon"]}
        events = [event for event in self.events if event["type"] in CONTENT_TYPES and event["name"] in self.messages]
        sent_indexes = {event["name"]: index for index, event in enumerate(events) if event["type"] == "sent"}
        for (event_type, *_), rows in group_by(events, lambda event: (event["type"], *map(self.messages[event["name"]].get, ("pair", "recipient")))).items():
            highest_number, highest_index = 0, 0
            for name in (event["name"] for event in rows):
                number, index = self.messages[name]["number"], sent_indexes.get(name, highest_index)
                retry_bound = event_type == "message" and name in self.retried_names and "retry"
                if number < highest_number:
                    self.report("reordered_" + event_type, name, "after", highest_number, bound=retry_bound or name in abandoned and "unconfirmed_send")
                if index < highest_index:
                    self.report("order_differs_from_sent", name, bound=retry_bound)
                highest_number, highest_index = max(highest_number, number), max(highest_index, index)

    def check_histories(self):
        """A conversation must have its account's message and sent events in mailbox order, at least up to the last that was read before."""
        final_ids, reads = {row["account"]: row["ids"] for row in self.rows["conversations"]}, group_by(self.rows["history"], lambda row: row["account"])

        def get_conversation_key(event):
            return event.get("thread") or frozenset((event["owner"], event.get("from", event["owner"]), *(event.get("recipients") or [event.get("to", event["owner"])])))

        def list_contents(events):
            return [(event["type"], event["id"], event["hash"]) for event in events]

        for account in (row["account"] for row in self.rows["history_enabled"]):
            events = [event for event in self.streams[account, 0] if event["type"] in CONTENT_TYPES]
            conversations = group_by(events, lambda event: event.get("conversation"))
            if not len(conversations) == len(set(map(get_conversation_key, events))) == len({(event.get("conversation"), get_conversation_key(event)) for event in events}):
                self.report("wrong_conversation", account)
            deletions = [row for row in self.rows["history_deletion_start"] if row["account"] == account]
            ends = {row["start"]: row["time"] for row in self.rows["history_deletion"] if row["account"] == account and row["status"] in (200, 204)}
            order = list(dict.fromkeys(event.get("conversation") for event in reversed(events)))[::-1]
            if account not in final_ids or final_ids[account] != [key for key in order if key in final_ids[account] or not deletions]:
                self.report("conversations_differ", account)
            final_reads = {row["conversation"] for row in reads[account] if row["is_final"]}
            absent = [{"conversation": key, "events": [], "start": math.inf, "time": math.inf, "is_final": True} for key in conversations if key not in final_reads]
            for row in reads[account] + absent:
                expected, own_deletions = conversations.get(row["conversation"], []), [deletion for deletion in deletions if deletion["conversation"] in (None, row["conversation"])]
                may_be_deleted_until = max((ends.get(deletion["start"], math.inf) for deletion in own_deletions if deletion["start"] < row["time"]), default=-1)
                deleted_until = max((deletion["start"] for deletion in own_deletions if ends.get(deletion["start"], math.inf) < row["start"]), default=-1)
                listed, has_concurrent_deletion = list_contents(row["events"]), may_be_deleted_until > row["start"]
                present = set(listed)
                self.statistics.update(history_reads=1, history_events=len(listed))
                if listed != [item for item in list_contents(expected) if item in present]:
                    self.report("history_order_differs", account, row["conversation"], row["time"])
                if any(event["time"] < deleted_until and item in present for event, item in zip(expected, list_contents(expected))):
                    self.report("deleted_history_returned", account, row["conversation"], row["time"])
                first_index = next((index for index, item in enumerate(list_contents(expected)) if item in present), math.inf)
                missing = [event["name"] for index, (event, item) in enumerate(zip(expected, list_contents(expected))) if item not in present and (row["is_final"] or event["time"] < row["start"])
                           and (self.messages[event["name"]]["time"] > may_be_deleted_until or index > first_index and not has_concurrent_deletion)]
                if missing:
                    self.report("history_lost", account, row["conversation"], row["time"], len(missing), "of", len(expected), missing[0])

    def check_ephemeral_messages(self):
        sends = {row["name"]: row for row in self.rows["ephemeral"]}
        for reader, events in self.streams.items():
            for name, copies in group_by((event for event in events if event["type"] == "ephemeral"), lambda event: event["name"]).items():
                self.statistics["ephemeral_seen"] += 1
                send = sends.get(name)  # the run can end before the reply
                if len(copies) > 1 or send and ((send["sender"], send["recipient"]) != (copies[0]["from"], reader[0]) or 400 <= send["status"] < 500):
                    self.report("wrong_ephemeral_message", name, reader)
                if copies[0]["time"] > self.rows["final_read"][0]["time"]:
                    self.report("stored_ephemeral_message", name, reader)

    def check_strangers(self):
        """A sender is a stranger unless the recipient follows it, or has written to it while it was one. Epochs change within seconds, so an event stands for three."""
        follows = {row["number"]: set(map(tuple, row["follows"])) for row in self.rows["epoch"]}

        def list_follow_states(event, peer):
            return [(event["owner"], peer) in follows[number] for number in range(event["epoch"] - 1, event["epoch"] + 2) if number in follows]

        remembered_at = {(event["owner"], event["to"]): event["time"] for event in reversed(self.events) if event["type"] == "sent" and not any(list_follow_states(event, event["to"]))}
        attempted_at = {(row["sender"], row["recipient"]): row["time"] for row in reversed(self.messages.values())}
        for event in (event for event in self.events if event["type"] == "message" and event["name"] in self.messages and event["from"] != event["owner"]):
            pair = event["owner"], event["from"]
            later_states = [pair in edges for number, edges in follows.items() if number >= event["epoch"] - 1]
            if all(later_states) or remembered_at.get(pair, math.inf) < self.messages[event["name"]]["time"]:
                self.statistics["from_known_senders"] += 1
                if event.get("stranger"):
                    self.report("false_stranger", event["name"])
            elif not any(later_states) and attempted_at.get(pair, math.inf) > event["time"]:
                self.statistics["from_strangers"] += 1
                if not event.get("stranger"):
                    self.report("unmarked_stranger", event["name"])

    def check_moves(self):
        """moved_to must name a relay to which the account has been exported, from the one that answers if the row names that."""
        relay_ids, moves = {row["relay"]: row["id"] for row in self.rows["relay_id"]}, group_by(self.rows["export"], lambda row: row["account"])
        for row in (row for kind in ("send", "status", "cancel", "retry", "read_error") for row in self.rows[kind]):
            if moved_to := row["reply"].get("error", {}).get("moved_to"):
                account = row.get("account") or self.messages[row["name"]]["sender"]
                self.statistics["moved_to"] += 1
                if not any(move["time"] < row["time"] and move["source"] == row.get("relay", move["source"]) and relay_ids[move["target"]][:16] == moved_to for move in moves[account]):
                    self.report("wrong_moved_to", account, row["time"], moved_to)

    def check_sign_ups(self):
        granted = [row for row in self.rows["sign_up"] if row["status"] == 200]
        self.statistics.update(invitations=len(self.rows["invitation"]), sign_ups=len(granted))
        for finding, rows, key in (("account_invited_twice", self.rows["invitation"], "account_id"), ("account_granted_twice", granted, "account_id"), ("invitation_used_twice", granted, "invitation")):
            for value in (value for value, uses in group_by(rows, lambda row: row[key]).items() if len(uses) > 1):
                self.report(finding, value)
        for invitation, rows in group_by(self.rows["sign_up"], lambda row: row["invitation"]).items():
            if any(row["status"] not in (200, 403) for row in rows) or len(rows) == 3 and all(row["status"] == 403 for row in rows):
                self.report("invitation_lost", invitation, [row["error"] for row in rows])

    def check_outages(self):
        """A group in which no shard has a majority must refuse each send, and name the cause."""
        for outage in self.rows["no_majority"]:
            for row in self.rows["send"]:
                if row["relay"] == outage["relay"] and outage["start"] < row["start"] and row["time"] < outage["time"]:
                    self.statistics[f"without_majority_{row['status']}"] += 1
                    if row["status"] == 202:
                        self.report("saved_without_majority", row["name"])
                    elif row["status"] == 503 and row["start"] > outage["start"] + ELECTION_MARGIN and not any(cause in row["reply"]["error"]["message"] for cause in OUTAGE_CAUSES):
                        self.report("refused_without_cause", row["name"], row["reply"]["error"]["message"])

    def check_tokens(self):
        for row in self.rows["token_probe"]:
            self.statistics["revoked_token_probes" if row["is_revoked"] else "valid_token_probes"] += 1
            if row["status"] in ((200, 201) if row["is_revoked"] else (401,)):
                self.report("revoked_token_accepted" if row["is_revoked"] else "token_lost", row)

    def check_relays(self):
        for key, rows in group_by(self.rows["address"], lambda row: (row["reply"]["account"], row["reply"]["epoch"])).items():
            if len({(row["reply"]["radius"], row["reply"]["angle"]) for row in rows}) > 1:
                self.report("addresses_differ", key)
        digests = collections.defaultdict(set)
        for row in self.rows["relay_status"]:
            status = row["status"]
            if row["is_final"] and not status.get("ready"):
                self.report("relay_not_ready_at_end", row["machine"], status.get("problems"))
            for epoch in status.get("held_epochs") or ():
                digests[epoch["number"]].add(epoch["digest"])
            counters = status.get("counters") or {}
            self.statistics.update({counter: count for counter, count in counters.items() if counter.startswith(REPORTED_COUNTERS)})
            if counters.get("forward_revisits"):
                self.report("loop", row["machine"], counters["forward_revisits"])
        for number, values in digests.items():
            if len(values) > 1:
                self.report("digests_differ", number)
        if not any(row["is_settled"] for row in self.rows["drained"]):
            self.report("not_drained", [{key: row["status"].get(key + "_messages") for key in ("pending", "overdue", "unsettled")} for row in self.rows["relay_status"] if row["is_final"]])
        for kind in ("unexpected_exit", "group_degraded", "history_evicted", "harness_error", "protocol_error"):
            for row in self.rows[kind]:
                self.report(kind, json.dumps(row)[-600:])
        self.statistics.update(dropped_writes=sum(row["has_dropped_write"] for row in self.rows["remount"]), remounts=len(self.rows["remount"]))
        self.statistics.update(new_accounts=sum(len(row["confirmed"]) for row in self.rows["new_accounts"]), faults=len(self.rows["fault"]), epochs=len(self.rows["epoch"]))
        self.statistics.update("fault_" + "group_" * row.get("is_group", False) + row["action"] for row in self.rows["fault"])


def print_timeline(records, name):
    def get_id(row):
        return row.get("id") or row.get("event", {}).get("id") or (row.get("reply") or {}).get("id")

    message = next(row for row in records if row["kind"] == "message" and row["name"] == name)
    ids = {get_id(row) for row in records if name in (row.get("name"), row.get("event", {}).get("name"))} - {None}
    accounts = {message["sender"], *(message.get("recipients") or [message["recipient"]])}
    hosts = {row["relay"] for row in records if row["kind"] == "home" and row["account"] in accounts}
    for row in records:
        if row.get("name") == name or get_id(row) in ids and not row.get("reader") or row["kind"] in ("home", "fault") and row.get("account") in accounts \
                or row["kind"] == "fault" and (row.get("relay") in hosts or "side" in row) and -20 < row["time"] - message["time"] < 100:
            print(json.dumps(row))


def load_records(path):
    with open(path) as file:
        return [json.loads(line) for line in file]


if __name__ == "__main__":
    records = load_records(sys.argv[1])
    for message_name in sys.argv[2:]:
        print_timeline(records, message_name.split("/")[0])
    if len(sys.argv) == 2:
        checker = Checker(records)
        print(" ".join(f"{key}={int(value)}" for key, value in sorted(checker.statistics.items())))
        for (name, bound), details in sorted(checker.findings.items(), key=lambda item: (item[0][1] or "", item[0][0])):
            examples = "; ".join(details[::max(1, len(details) // 5)][:5])[:900]
            print(f"bound: {name} {len(details)} ({BOUNDS[bound]})" if bound else f"VIOLATION: {name} {len(details)}", examples)
        sys.exit(any(bound is None for _, bound in checker.findings))
