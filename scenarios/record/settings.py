"""Clients that change an account's settings, tokens and history, and record each request for the register checks."""
from check import is_ambiguous
from connection import CONNECTION_ERRORS, Connection, call_api
from recorder import get_time, record_fault, sleep_during_load, start_task, state, users, write_record
import asyncio, contextlib, hashlib, itertools, random, uuid

TEMPORARY_STATUSES = (-1, 0, 429, 503)
changed_users = set()


async def repeat_request(user, method, path, body=None, is_admin=False):
    """Repeats a request until it has a definite reply at the account's home. Returns (status, reply, was_ambiguous)."""
    was_ambiguous = False
    while True:
        home = user.relay
        status, reply = await call_api(home, method, path, home.admin_token if is_admin else user.token, body)
        if status not in TEMPORARY_STATUSES and not (status >= 400 and (home is not user.relay or "moved_to" in reply["error"] or is_admin and user.is_busy)):
            return status, reply, was_ambiguous
        was_ambiguous |= is_ambiguous({"status": status, "reply": reply})
        await asyncio.sleep(random.uniform(0.05, 1))


async def change_policy(user, duration):
    if (user, "policy") in changed_users:
        return
    changed_users.add((user, "policy"))
    change = random.choice(({"accept": "followed"}, {"accept": "requests"}, {"stranger_quota": 2}))
    with record_fault("policy", recipient=user.handle, change=change) as fields:
        fields["has_ended"] = False
        _, _, was_ambiguous = await repeat_request(user, "PUT", user.path + "/preferences", change)
        fields["confirmed_at"] = get_time()
        await sleep_during_load(duration)
        fields["undone_at"] = get_time()
        await repeat_request(user, "PUT", user.path + "/preferences", {"accept": "anyone", "stranger_quota": 0})
        fields["has_ended"] = not was_ambiguous
    await asyncio.sleep(15)
    changed_users.remove((user, "policy"))


async def suspend_account(user, duration):
    if user.is_busy:
        return
    user.is_busy, path = True, f"/v1/admin/accounts/{user.id}/restriction"
    with record_fault("suspend", sender=user.handle) as fields:
        fields["has_ended"] = False
        fields["status"], _, was_ambiguous = await repeat_request(user, "PUT", path, {"suspended": True}, is_admin=True)
        fields["confirmed_at"] = get_time()
        await sleep_during_load(min(duration, 10))
        fields["undone_at"] = get_time()
        await repeat_request(user, "PUT", path, {"suspended": False}, is_admin=True)
        fields["has_ended"] = not was_ambiguous
    user.is_busy = False


async def delete_history(user):
    if user.is_deleting_history:
        return
    user.is_deleting_history = True
    status, page = await call_api(user.relay, "GET", user.path + "/conversations", user.token)
    if status == 200 and page["conversations"]:
        conversation, start = random.choice(page["conversations"])["id"] if random.random() < 0.9 else None, get_time()
        write_record("history_deletion_start", account=user.handle, conversation=conversation, start=start)
        status, reply, was_ambiguous = await repeat_request(user, "DELETE", user.path + "/conversations" + (f"/{conversation}" if conversation else ""))
        write_record("history_deletion", account=user.handle, conversation=conversation, start=start, status=status, reply=reply, was_ambiguous=was_ambiguous)
    user.is_deleting_history = False


async def run_name_register(user):
    """Writes increasing numbers as the name of the account's first token, while two clients read it."""
    token_id = hashlib.sha256(user.token.encode()).hexdigest()[:16]

    async def read_register():
        while state.is_reading:
            start = get_time()
            status, reply = await call_api(user.relay, "GET", user.path + "/tokens", user.token)
            if status == 200:
                name = next((token.get("name") for token in reply["tokens"] if token["id"] == token_id), "-1")
                write_record("register_read", account=user.handle, start=start, value=int(name or 0))
            await asyncio.sleep(random.uniform(0, 0.6))

    start_task(read_register())
    start_task(read_register())
    for value in itertools.count(1):
        if not state.is_sending:
            return
        start = get_time()
        status, reply, was_ambiguous = await repeat_request(user, "PUT", f"{user.path}/tokens/{token_id}", {"name": str(value)})
        write_record("register_write", account=user.handle, start=start, value=value, status=status, reply=reply, was_ambiguous=was_ambiguous)
        await asyncio.sleep(random.uniform(0, 0.6))


async def hold_stream(user, token, token_id):
    """Records when each event arrives on a stream of token."""
    with Connection(user.relay) as connection, contextlib.suppress(*CONNECTION_ERRORS):
        async with asyncio.timeout(20):
            await connection.send_header("GET", user.path + "/events?types=token_created", token, "Accept: text/event-stream\r\n")
            if await connection.read_header() == 200:
                while (event := await connection.read_line())["type"] != "error":
                    if event["type"] == "token_created":
                        write_record("token_stream_event", account=user.handle, token_id=token_id, created_id=event["token"]["id"])


async def run_token_churn(user):
    """Adds and revokes tokens by their hashes, and then uses revoked tokens, their tickets and their hashes."""
    revoked = []
    while state.is_sending:
        token = "hm_" + uuid.uuid4().hex
        digest, start = hashlib.sha256(token.encode()).hexdigest(), get_time()
        status, reply, was_ambiguous = await repeat_request(user, "PUT", f"{user.path}/token-hashes/{digest}", {"name": "churn"})
        write_record("token_put", account=user.handle, token_id=digest[:16], start=start, status=status, reply=reply, was_ambiguous=was_ambiguous)
        if status >= 300:
            await asyncio.sleep(2)
            continue
        start_task(hold_stream(user, token, digest[:16]))
        status, reply = await call_api(user.relay, "POST", user.path + "/events/tickets", token)
        write_record("token_probe", account=user.handle, is_revoked=False, status=status, token_id=digest[:16])
        ticket = reply.get("ticket")
        status, _ = await call_api(user.relay, "DELETE", f"{user.path}/tokens/{hashlib.sha256(user.token.encode()).hexdigest()[:16]}", token)
        write_record("restricted_probe", account=user.handle, status=status)
        status, reply, was_ambiguous = await repeat_request(user, "DELETE", f"{user.path}/tokens/{digest[:16]}")
        write_record("token_delete", account=user.handle, token_id=digest[:16], status=status, reply=reply, was_ambiguous=was_ambiguous)
        revoked.append((token, digest, ticket))
        for index in {len(revoked) - 1, max(0, len(revoked) - 2), random.randrange(len(revoked))}:
            old_token, old_digest, old_ticket = revoked[index]
            uses_ticket = old_ticket and random.random() < 0.5
            status, _ = await call_api(user.relay, "GET", user.path + "/events?limit=1" + (f"&ticket={old_ticket}" if uses_ticket else ""), "" if uses_ticket else old_token)
            write_record("token_probe", account=user.handle, is_revoked=True, status=status, token_id=old_digest[:16])
        if random.random() < 0.15:
            index = random.randrange(len(revoked))
            status, reply, _ = await repeat_request(user, "PUT", f"{user.path}/token-hashes/{revoked[index][1]}", {"name": "again"})
            write_record("revoked_token_put", account=user.handle, index=index, revoked_count=len(revoked), status=status, token_id=revoked[index][1][:16])
            if status < 300:
                await repeat_request(user, "DELETE", f"{user.path}/tokens/{revoked[index][1][:16]}")
        await asyncio.sleep(random.uniform(0, 1))


async def probe_handles():
    """Names accounts by their present and former handles, with their own tokens."""
    handles = {user: [user.handle] for user in users}

    async def probe_handle(user, handle):
        start, home = get_time(), user.relay
        status, reply = await call_api(home, "GET", f"/v1/accounts/{handle}/tokens" if handle else "/v1/whoami", user.token, timeout=5)
        is_own = status == 200 and (reply["id"] == user.id if not handle else any(token["id"] == hashlib.sha256(user.token.encode()).hexdigest()[:16] for token in reply["tokens"]))
        if not user.is_busy and home is user.relay:
            write_record("handle_probe", account=user.handle, handle=handle, start=start, status=status, is_own=is_own, error=reply.get("error"))

    while state.is_sending:
        for user in users:
            if user.published_handle != handles[user][-1]:
                handles[user].append(user.published_handle)
        user = random.choice([user for user in users if len(handles[user]) > 1] or users)
        start_task(probe_handle(user, random.choice([*handles[user][-2:], ""])))
        await asyncio.sleep(0.05)


def run_setting_clients():
    start_task(probe_handles())
    by_home = {user.relay: user for user in users}
    for user in list(by_home.values())[:6] + [sender for sender, _ in state.pairs[:3] if sender not in by_home.values()][:1]:
        start_task(run_name_register(user))
    for user in {*sorted(by_home.values(), key=lambda user: user.relay.index)[:3], state.pairs[1][1]}:
        start_task(run_token_churn(user))
