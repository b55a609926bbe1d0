#!/usr/bin/env python3
"""Usage: check.py RECORD [MESSAGE_NAME...]. Checks a record of load.py against docs/promises.md, or prints messages' timelines.

A finding is a VIOLATION, which gives exit status 1, unless a row of that page states it as a bound. BOUNDS names those rows."""
import collections, json, math, sys
sys.dont_write_bytecode = True
from deliveries import add_suffix, split_deliveries

BOUNDS = {
    "sender_relay_down": "The sender's relay is down, or is still waiting for its peers after a start",
    "rebooted_or_moved": "The relay has rebooted, or the account has moved",
    "calendar_stepped": "The relay restarts after its calendar has stepped forward",
    "no_record": "No relay can know whether the message arrived",
    "unconfirmed_send": "A send ends in `unavailable`, a timeout or a broken connection",
    "retry": "A failed message is retried",
    "retry_after_no": "unless its sender requests a `retry`",
    "retry_epoch": "A message is retried after a `failed` event, by request or with `auto_retry`",
}
NOTICE_TYPES, CONTENT_TYPES = ("delivered", "failed", "settled"), ("message", "sent")
RESTART_ACTIONS = ("kill", "term", "reboot", "power", "stall", "wipe", "rollback", "elections")
STOP_ACTIONS = (*RESTART_ACTIONS, "pause")
NOTICE_MARGIN = 30  # seconds beyond message_timeout, as between the default 270 s and P1's 5 minutes
NOTICE_LEAD = 6  # seconds before message_timeout at which a message can expire
OUTAGE_CAUSES = ("has no majority", "no machine that has a copy", "cannot trust its copy")
ELECTION_MARGIN = 2  # seconds in which a machine may not yet know that its leader is gone
REPORTED_COUNTERS = ("delivery_tentative", "delivery_checkpoints", "delivery_archived_runs", "delivery_restored_pairs")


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
        self.retried_names, self.group_count = set(), rows["options"][0]["groups"]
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
        self.check_relays()

    def report(self, name, *details, bound=None):
        self.findings[name, bound or None].append(" ".join(map(str, details)))

    def list_faults(self, account, start, end, includes_groups=False):
        """Returns the faults of account and of its homes between start and end. Those of one machine of a group count only with includes_groups."""
        moves = self.homes[account]
        hosts = {row["relay"] for row in moves if start < row["time"] <= end} | {[row["relay"] for row in moves if row["time"] <= start][-1]}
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
        empty_pages, readers = group_by(self.rows["empty_page"], get_reader), group_by(self.streams, lambda reader: reader[0])
        for event in (event for events in self.arrivals.values() for event in events):
            times = {reader: seen_at.get((*reader, "message", event["id"]), math.inf) for reader in readers[event["owner"]]}
            known_at = min([*times.values(), *(notice["time"] for notice in self.notices[event["id"]] if is_delivered(notice))])
            for reader, time in times.items():
                if time > known_at and any(known_at < page["start"] and page["time"] < time for page in empty_pages[reader]):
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
            elif row["status"] in (400, 401, 404, 500) or row["status"] == 409 and row["hash"] == message["hash"] or row["status"] == 403 and "moved_to" not in row["reply"]["error"]:
                self.report(f"valid_send_refused_{row['status']}", name, row["reply"])
        conditions = {
            "refused_but_sent": (seen or own) and not saved and not any(map(is_ambiguous, attempts)),
            "duplicate": len(seen) > 1,
            "duplicate_sent_event": len(own) > 1,
            "two_ids": len(ids) > 1,
            "no_sent_event": saved and not own,
            "unsaved_send_arrived": seen and not saved and not own,
            "corrupted": any(event["hash"] != message["hash"] for event in seen + own),
            "misdelivered": any((event["owner"], event["account"], event["from"]) != (recipient, recipient, sender) for event in seen)
            or any((event["owner"], event["account"], event["to"]) != (sender, sender, recipient) for event in own),
        }
        for finding in filter(conditions.get, conditions):
            self.report(finding, name)
        if saved or own:
            replies = [row["reply"] for row in saved if not self.has_other_retry(message, row)]
            self.check_outcomes(message, min(ids), min(row["time"] for row in saved + own), {fields["epoch"] for fields in replies + seen + own})

    def has_other_retry(self, message, send):
        """Reports whether the reply to send, which then repeats an array, can have the epoch of another recipient's retry."""
        ids = [add_suffix(send["reply"]["id"].split("/")[0], recipient) for recipient in message.get("recipients", ()) if recipient != message["recipient"]]
        return any(row["start"] < send["time"] for other in ids for row in self.retries[other]) \
            or message["auto_retry"] and any("retry_until" in notice for other in ids for notice in self.notices[other])

    def check_outcomes(self, message, message_id, saved_at, epochs):
        name, sender, recipient = message["name"], message["sender"], message["recipient"]
        seen, notices = self.arrivals[name], self.notices[message_id]
        retries = [row for row in self.retries[message_id] if row["status"] == 202 or is_ambiguous(row)]
        self.statistics.update("_".join(filter(None, map(notice.get, ("type", "delivery", "reason")))) for notice in notices)
        if retries and any(notice["type"] == "failed" and not (message["auto_retry"] and "retry_until" in notice) for notice in notices):
            self.retried_names.add(name)
        if len(epochs) > 1:
            is_overdue = any("retry_until" in notice for notice in notices)
            self.report("epoch_differs", name, bound=(retries or message["auto_retry"] and is_overdue) and "retry_epoch")
        if not notices:
            return self.report("missing_notice" if seen else "lost", name)
        due_at = saved_at + self.timeout + NOTICE_MARGIN
        if min(event["time"] for event in notices + seen) > due_at:
            is_down = any(fault["action"] in STOP_ACTIONS for fault in self.list_faults(sender, due_at - 2 * NOTICE_MARGIN, due_at))
            self.report("late_notice", name, round(notices[0]["time"] - saved_at), bound=is_down and "sender_relay_down")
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
        elif len(retries) == 1 and retries[0]["status"] == 202 and notices[-1]["time"] < retries[0]["start"]:
            self.report("retry_without_notice", name)
        if seen and any(notice.get("delivery") == "no" for notice in notices):
            self.report("false_no", name, bound=notices[-1].get("delivery") != "no" and any(row["start"] < seen[0]["time"] for row in retries) and "retry_after_no")
        for index, notice in enumerate(notices):
            self.check_notice(message, notice, saved_at)
            if notice["type"] == "failed" and any(map(is_delivered, notices[:index])):
                self.report("failed_after_delivered", name)
        for row in self.statuses[message_id] + self.cancels[message_id] + self.retries[message_id]:
            reply = row["reply"]
            if row["status"] in (400, 401, 404, 500) and saved_at < row["start"]:
                self.report(f"{row['kind']}_refused_{row['status']}", name, reply)
            if row["status"] != 200:
                continue
            if reply["state"] == "delivered" and not seen:
                self.report("false_delivered_status", name)
            if reply.get("delivery") == "no" and seen and not any(is_ambiguous(retry) or retry["time"] > row["start"] for retry in retries):
                self.report("false_no_status", name)
            if row["kind"] == "cancel" and (reply["state"] == "pending" or "retry_until" in reply) and not any(retry["start"] < row["time"] for retry in retries):
                self.report("cancel_ignored", name)
            if reply["state"] != "delivered" and any(is_delivered(notice) and notice["time"] < row["start"] for notice in notices):
                self.report("status_regressed", name)

    def may_have_expired_early(self, message, event):
        """Reports whether a paused leader of the sender can have failed message before event, and its successor lack that record. Pauses count as starvation."""
        earliest_time = message["time"] + self.timeout / 2
        return event["time"] >= earliest_time and any(fault["action"] == "elections" for fault in self.list_faults(message["sender"], earliest_time, event["time"]))

    def may_lose_ages(self, fault):
        """Reports whether fault is a reboot or a move. For a group, that takes the processes of all voters of a shard."""
        if "machines" in fault:
            return len(fault["machines"]) >= self.rows["options"][0]["group_voters"]
        return fault["action"] in ("reboot", "power", "move") or fault.get("variant") == "image"

    def check_notice(self, message, notice, saved_at):
        name, sender, recipient, reason = message["name"], message["sender"], message["recipient"], notice.get("reason")
        if (notice["owner"], notice["to"]) != (sender, recipient):
            self.report("misdelivered_notice", name)
        if notice["type"] != "failed":
            return
        faults = self.list_faults(sender, message["time"], notice["time"])
        is_partitioned = bool(self.list_partitions(message["time"], notice["time"]))
        if reason == "cancelled":
            if not self.cancels[notice["id"]]:
                self.report("cancelled_without_request", name)
        elif (reason, notice["delivery"]) == ("superseded", "no") and not message["auto_retry"] and self.may_have_expired_early(message, notice):
            self.statistics["uncommitted_expiries"] += 1
        elif reason in ("blocked", "superseded"):  # the latter if the block has ended, and the recipient's home has lost its memory of the refusal
            if notice["delivery"] != "no" or not any((fault.get("sender"), fault.get("recipient")) == (sender, recipient) and fault["start"] <= notice["time"]
                                                     and (fault["time"] >= message["time"] or not fault["has_ended"]) for fault in self.rows["fault"]):
                self.report(reason + "_without_block", name)
            elif reason == "superseded" and not self.list_faults(recipient, message["time"], notice["time"], includes_groups=True):
                self.report("superseded_without_fault", name)
        elif reason == "storage_error":  # a receipt that the sender cannot commit by the deadline; no partition between homes splits a group
            is_cut_off = any(fault["action"] in ("isolate", "stall", "loss", "elections") or "machines" in fault for fault in faults)
            is_single = any(row["relay"] >= self.group_count for row in self.homes[sender])
            if notice["delivery"] != "unknown" or not self.arrivals[name] or not (is_cut_off or is_partitioned and is_single):
                self.report("failed_storage_error", name)
        elif reason == "epoch_unavailable" and not any(fault["action"] in (*RESTART_ACTIONS, "move") for fault in faults + self.list_faults(recipient, message["time"], notice["time"])):
            self.report("failed_epoch_unavailable", name)
        elif reason in ("data_loss", "key_unusable") or reason == "epoch_unavailable" and "retry_until" not in notice and notice["time"] < saved_at + self.timeout - NOTICE_LEAD \
                and not self.may_have_expired_early(message, notice):
            self.report("failed_" + reason, name)
        elif message["auto_retry"] and "retry_until" not in notice and reason != "forgotten":
            self.report("auto_retry_ignored", name)
        elif not (faults or is_partitioned or self.list_faults(recipient, message["time"], notice["time"])):
            self.report("failed_without_outage", name, reason)
        if "retry_until" in notice and not message["auto_retry"]:
            has_rebooted = any(map(self.may_lose_ages, faults))
            has_stepped = any(fault["action"] in STOP_ACTIONS for fault in faults) and any(fault["action"] == "clock" for fault in faults)
            self.report("provisional_notice", name, bound=has_rebooted and "rebooted_or_moved" or has_stepped and "calendar_stepped")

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
            if final_ids.get(account) != list(dict.fromkeys(event.get("conversation") for event in reversed(events)))[::-1]:
                self.report("conversations_differ", account)
            if set(conversations) - {row["conversation"] for row in reads[account] if row["is_final"]}:
                self.report("history_unreadable_at_end", account)
            for row in reads[account]:
                expected = conversations.get(row["conversation"], [])
                min_count = sum(row["is_final"] or event["time"] < row["start"] for event in expected)
                self.statistics.update(history_reads=1, history_events=len(row["events"]))
                if list_contents(row["events"]) != list_contents(expected[:max(min_count, len(row["events"]))]):
                    self.report("history_differs", account, row["conversation"], row["time"], len(row["events"]), "of", min_count)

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
            if row["status"] == (200 if row["is_revoked"] else 401):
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
        for kind in ("unexpected_exit", "group_degraded", "harness_error", "protocol_error"):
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
