"""Rewrites the rows of a message to several recipients as those of one message for each, so that every rule of check.py applies to each delivery."""


def add_suffix(value, recipient):
    return f"{value}/{recipient}"


def split_reply(row, recipients, report):
    """Yields a status, cancel or retry row for each of recipients."""
    reply = row["reply"]
    if len(recipients) == 1:  # openapi.yaml has the counts only for several recipients
        yield {**row, "id": add_suffix(row["id"], recipients[0])}
        return
    undelivered = {status["to"]: status for status in reply.get("undelivered") or ()}
    if row["status"] == 200:
        states = {status["state"] for status in undelivered.values()}
        expected = ("pending" if "pending" in states else "failed" if states else "delivered", len(recipients), len(recipients) - len(undelivered))
        if (reply["state"], reply.get("recipient_count"), reply.get("delivered_count", 0)) != expected or not set(undelivered) <= set(recipients):
            report("inconsistent_status", row["id"], reply)
    for recipient in recipients:
        part = {**row, "id": add_suffix(row["id"], recipient)}
        if row["status"] == 200:
            yield {**part, "reply": undelivered.get(recipient, {"state": "delivered"})}
        elif row["status"] != 202 or recipient in reply.get("recipients", ()):
            yield part


def split_event(event, account, recipients, report):
    """Yields the events of each delivery that event concerns."""
    if event["type"] in ("message", "sent") and event.get("recipients") != recipients:
        report("wrong_recipients", event["name"], event.get("recipients"))
    for recipient in {"message": [account], "sent": recipients}.get(event["type"]) or [event.get("to")]:
        yield {**event, "to": recipient, **{key: add_suffix(event[key], recipient) for key in ("id", "name") if key in event}}


def split_deliveries(records, report):
    """Yields records with "/RECIPIENT" after the name and ID of each delivery. report(name, *details) gets the findings that span deliveries."""
    by_name = {row["name"]: row["recipients"] for row in records if row["kind"] == "message" and "recipients" in row}
    by_id = {row["reply"]["id"]: by_name[row["name"]] for row in records if row["kind"] == "send" and row["status"] == 202 and row["name"] in by_name}
    by_id |= {event["id"]: by_name[event["name"]] for row in records if (event := row.get("event", {})).get("name") in by_name}

    def split_events(events, account):
        return [part for event in events for part in (split_event(event, account, by_id[event["id"]], report) if event.get("id") in by_id else [event])]

    for row in records:
        if row["kind"] == "event":
            yield from ({**row, "event": event} for event in split_events([row["event"]], row["account"]))
        elif row["kind"] == "history":
            yield {**row, "events": split_events(row["events"], row["account"])}
        elif row["kind"] in ("message", "send", "abandon") and row["name"] in by_name:
            if row.get("status") == 202 and row["reply"].get("recipients", by_name[row["name"]]) != by_name[row["name"]]:
                report("wrong_recipients", row["name"], row["reply"])
            for recipient in by_name[row["name"]]:
                reply = {"reply": {**row["reply"], "id": add_suffix(row["reply"]["id"], recipient)}} if row.get("status") == 202 else {}
                yield {**row, "name": add_suffix(row["name"], recipient), "recipient": recipient, **reply}
        elif row["kind"] in ("status", "cancel", "retry") and row["id"] in by_id:
            yield from split_reply(row, by_id[row["id"]], report)
        elif row["kind"] == "first_unacknowledged" and row["id"] in by_id:
            yield {**row, "id": add_suffix(row["id"], row["account"] if row["type"] == "message" else by_id[row["id"]][0])}
        else:
            yield row
