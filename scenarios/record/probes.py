"""Clients of the history, of ephemeral messages and of sign-up."""
from check import is_ambiguous
from clients import summarize_event
from connection import call_api
from recorder import get_time, write_record
import asyncio, hashlib, random, uuid


async def read_pages(user, path, key, limits, attempt_count):
    """Returns the items of all pages of path, oldest first, or None if a page was refused attempt_count times."""
    items, query = [], ""
    while True:
        for _ in range(attempt_count):
            status, page = await call_api(user.relay, "GET", f"{user.path}{path}?limit={random.choice(limits)}{query}", user.token)
            if status == 200:
                break
            user.readers[0].store_error(status, page)
            await asyncio.sleep(0.3)
        else:
            return None
        items += page[key]
        if not page.get("next"):
            return items[::-1]
        query = "&before=" + page["next"]


async def probe_history(user, is_final=False):
    """Reads one conversation in small pages, or all of them if is_final."""
    attempt_count = 50 if is_final else 5
    conversations = await read_pages(user, "/conversations", "conversations", (2, 50) if is_final else (1000,), attempt_count)
    if is_final and conversations is not None:
        write_record("conversations", account=user.handle, ids=[conversation["id"] for conversation in conversations])
    for conversation in (conversations or []) if is_final or not conversations else [random.choice(conversations)]:
        start = get_time()
        events = await read_pages(user, f"/conversations/{conversation['id']}/messages", "events", (7, 50, 200), attempt_count)
        if events is not None:
            write_record("history", account=user.handle, conversation=conversation["id"], start=start, is_final=is_final, events=list(map(summarize_event, events)))


async def send_ephemeral_message(sender, recipient):
    name = "ephemeral" + uuid.uuid4().hex[:12]
    status, _ = await call_api(sender.relay, "POST", sender.path + "/messages", sender.token, {"to": recipient.handle, "body": name + "|", "ephemeral": True})
    write_record("ephemeral", name=name, sender=sender.handle, recipient=recipient.handle, status=status)


async def request_sign_up(home, invitation):
    """Repeats one sign-up until it has a definite reply, and then uses its token until the run ends."""
    token, was_ambiguous = "hm_owner_" + uuid.uuid4().hex, False
    body = {"handle": "signup" + uuid.uuid4().hex[:12], "invite": invitation["invite"], "token_sha256": hashlib.sha256(token.encode()).hexdigest()}
    while True:
        status, reply = await call_api(home, "POST", "/v1/signup", "", body, timeout=random.choice((0.05, 15)))
        if status not in (-1, 0, 429, 503):
            break
        was_ambiguous |= is_ambiguous({"status": status, "reply": reply})
        await asyncio.sleep(random.uniform(0, 2))
    write_record("sign_up", invitation=invitation["token_id"], status=status, account_id=reply.get("id"), was_ambiguous=was_ambiguous, error=reply.get("error"))
    while status == 200:
        probe_status, _ = await call_api(home, "GET", f"/v1/accounts/{reply['id']}/handle", token)
        write_record("token_probe", account=reply["id"], is_revoked=False, status=probe_status)
        await asyncio.sleep(random.uniform(0, 30))


async def probe_sign_up(home):
    """Creates an invitation, for which two clients race at once, and a third later."""
    status, invitation = await call_api(home, "POST", "/v1/admin/invites", home.admin_token)
    if status != 200:
        return

    async def request_later():
        await asyncio.sleep(random.uniform(1, 30))
        await request_sign_up(home, invitation)

    write_record("invitation", invitation=invitation["token_id"], account_id=invitation["id"])
    await asyncio.sleep(random.uniform(0, 5))
    await asyncio.gather(request_sign_up(home, invitation), request_sign_up(home, invitation), request_later())
