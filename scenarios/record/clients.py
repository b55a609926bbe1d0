"""Accounts that send, read, acknowledge, retry and cancel, and record each request."""
from connection import CONNECTION_ERRORS, Connection, call_admin, call_api
from check import is_ambiguous
from recorder import convert_names, get_time, names_by_id, start_task, state, users, write_record
import asyncio, base64, contextlib, datetime, hashlib, itertools, random, uuid

SEND_MODES = ("single", "stream", "batch", "socket")
unsettled_deliveries = set()


def hash_content(message):
    body = base64.b64decode(message["body_base64"]) if "body_base64" in message else message.get("body", "").encode()
    extra = repr(("body_base64" in message, message.get("content_type"), message.get("reply_to"), message.get("thread"))).encode()
    return body.split(b"|")[0].decode("latin-1"), hashlib.sha1(body + extra).hexdigest()[:10]


def summarize_event(event):
    """Returns event with a name and a hash instead of its content."""
    if event["type"] in ("message", "sent", "ephemeral"):
        event["name"], event["hash"] = hash_content(event)
    return {key: value for key, value in convert_names(event).items() if key not in ("body", "body_base64", "sent_at")}


class User:
    def __init__(self, handle):
        self.handle, self.published_handle, self.is_busy = handle, handle, False
        self.is_swappable = random.random() < 0.25  # its handle can pass to another account
        self.is_deleting_history = False

    def choose_name(self):
        """Returns (to, to_id). A handle that can pass to another account always has to_id."""
        form = random.choice(("id", "pinned", "pinned" if self.is_swappable else "handle"))
        return self.id if form == "id" else self.published_handle, self.id if form == "pinned" else ""

    async def create_account(self, relay):
        status, created = await call_admin(relay, "POST", "/accounts", {"account": self.handle})
        if status == 409:  # an attempt without a reply succeeded
            created = (await call_admin(relay, "POST", f"/accounts/{self.handle}/enrolment"))[1]
            created["token"] = (await call_admin(relay, "POST", f"/accounts/{self.handle}/tokens?unrestricted=true"))[1]["token"]
        self.relay, self.token, self.record, self.readers = relay, created["token"], created["enrolment"], []
        self.id = created["id"]
        self.path, names_by_id[self.id] = "/v1/accounts/" + self.id, self.handle
        write_record("home", account=self.handle, relay=relay.index, id=self.id)

    async def start_readers(self):
        """Reader 0 is prompt, reader 1 sleeps often, and reader 2, if present, reads only at the end."""
        tokens = [self.token] + [(await call_admin(self.relay, "POST", f"/accounts/{self.handle}/tokens"))[1]["token"] for _ in range(random.choice((0, 1, 1, 2)))]
        self.readers = [Reader(self, index, token) for index, token in enumerate(tokens)]
        self.has_history = random.random() < 0.5
        if self.has_history:
            status, reply = await call_api(self.relay, "PUT", self.path + "/preferences", self.token, {"history_days": 90})
            assert status == 200, reply
            write_record("history_enabled", account=self.handle)
        for reader in self.readers[:2]:
            start_task(reader.follow_events())


class Reader:
    def __init__(self, user, index, token):
        self.user, self.index, self.token, self.cursor = user, index, token, ""
        self.identity = {"account": user.handle, "reader": index}

    def store_event(self, event):
        if event["type"] == "error":
            self.store_error(event["error"].get("status"), event)
            raise EOFError()
        self.cursor = event["cursor"]
        event = summarize_event(event)
        write_record("event", **self.identity, event=event)
        if self.index == 0 and event["type"] in ("delivered", "failed", "settled"):
            if event.get("delivery") != "unknown" or event.get("reason") == "forgotten":
                unsettled_deliveries.discard((event["id"], event["to"]))
            if event["type"] != "delivered" and state.is_sending and random.random() < 0.2:
                start_task(request_action(self.user, event["id"], "retry", random.choice((0, 0, 1, 20)) * random.random()))
        elif self.index == 0 and event["type"] == "sent":
            unsettled_deliveries.update((event["id"], recipient) for recipient in event.get("recipients") or [event["to"]])

    def store_error(self, status, reply):
        if status not in (-1, 0, 429, 503):
            write_record("read_error", **self.identity, status=status, reply=reply if isinstance(reply, dict) else {}, cursor=self.cursor)

    def format_query(self):
        return "after=" + self.cursor if self.cursor else ""

    async def read_page(self, wait):
        query = "&".join(filter(None, (f"limit={random.choice((3, 50, 1000)) if wait else 1000}&wait={wait}s", self.format_query())))
        start = get_time()
        status, page = await call_api(self.user.relay, "GET", f"{self.user.path}/events?{query}", self.token, timeout=wait + 10)
        if status != 200:
            return self.store_error(status, page)
        for event in page["events"]:
            self.store_event(event)
        self.cursor = page["cursor"]
        if not page["events"]:
            write_record("empty_page", **self.identity, start=start)
        return len(page["events"])

    async def read_stream(self, mode):
        with Connection(self.user.relay) as connection, contextlib.suppress(*CONNECTION_ERRORS):
            async with asyncio.timeout(random.uniform(3, 25)):
                if mode == "socket":
                    status = await connection.open_socket(f"{self.user.path}/socket?{self.format_query()}", self.token)
                elif mode == "sse":
                    await connection.send_header("GET", self.user.path + "/events", self.token, "Accept: text/event-stream\r\n" + (f"Last-Event-ID: {self.cursor}\r\n" if self.cursor else ""))
                    status = await connection.read_header()
                else:
                    await connection.send_header("POST", "/v1/streams/events?account=" + self.user.id, self.token, "Transfer-Encoding: chunked\r\n")
                    status = await connection.open_stream()
                    connection.write_line({"op": "subscribe", "account": self.user.id, "token": self.token, **({"cursor": self.cursor} if self.cursor else {})})
                if status not in (101, 200):
                    return self.store_error(status, await connection.read_body())
                while True:
                    self.store_event(await connection.read_line())
                    if mode != "sse" and random.random() < 0.3:
                        connection.write_line({"op": "ack", "cursor": self.cursor, **({"account": self.user.id} if mode == "stream" else {})})

    async def probe_acknowledgement(self):
        start = get_time()
        status, page = await call_api(self.user.relay, "GET", self.user.path + "/events?limit=1&types=message,sent", self.token, timeout=3)
        if status == 200 and page["events"]:
            write_record("first_unacknowledged", **self.identity, start=start, type=page["events"][0]["type"], id=page["events"][0].get("id"))

    async def follow_events(self):
        while state.is_reading:
            mode = random.choice(("poll", "socket", "sse", "stream"))
            if mode == "poll":
                for _ in range(10):
                    if await self.read_page(random.choice((0, 3))) is None:
                        break
            else:
                await self.read_stream(mode)
            if random.random() < 0.3:
                await self.probe_acknowledgement()
            if self.cursor and random.random() < 0.5:
                status, reply = await call_api(self.user.relay, "POST", self.user.path + "/events/ack", self.token, {"cursor": self.cursor}, timeout=1)
                write_record("ack", **self.identity) if status == 200 else self.store_error(status, reply)
            await asyncio.sleep(random.uniform(0.2, 0.8) if self.index == 0 else random.uniform(1, 30))

    async def read_remainder(self):
        for _ in range(100):
            event_count = await self.read_page(0)
            if event_count == 0:
                return write_record("read_complete", **self.identity)
            if event_count is None:
                await asyncio.sleep(0.2)


async def request_action(user, message_id, action, delay):
    await asyncio.sleep(delay)
    if not state.is_sending and action != "status":
        return
    start, relay = get_time(), user.relay
    state.request_count += 1
    status, reply = await call_api(relay, "GET" if action == "status" else "POST", f"{user.path}/messages/{message_id}" + ("" if action == "status" else "/" + action), user.token)
    state.request_count -= 1
    write_record(action, account=user.handle, relay=relay.index, id=message_id, start=start, status=status, reply=reply)
    if action == "retry" and random.random() < 0.3:
        await request_action(user, message_id, random.choice(("cancel", "status", "retry")), random.choice((0, 2)) * random.random())


async def send_batch(user, messages, mode):
    """Sends messages in order on one connection, and returns their (status, reply). Mode "single" stops at the first that is not saved."""
    relay, token, start, results = user.relay, user.token, get_time(), []
    timeout, written_times = random.choice((2, 15, 15, 70)), []  # of the header and of each line

    def store_result(status, reply):
        name, digest = hash_content(messages[len(results)])
        pause = max((later - earlier for earlier, later in itertools.pairwise(written_times[:len(results) + 2])), default=0)
        write_record("send", name=name, hash=digest, relay=relay.index, mode=mode, start=start, status=status, reply=reply, to=messages[len(results)]["to"], pause=round(pause, 4))
        results.append((status, reply))

    state.request_count += 1
    if mode == "single":
        for message in messages:
            start = get_time()
            store_result(*await call_api(relay, "POST", user.path + "/messages", token, message, timeout))
            if results[-1][0] != 202:
                break
    else:
        remainder = (-1, {})
        with Connection(relay) as connection, contextlib.suppress(*CONNECTION_ERRORS):
            async with asyncio.timeout(timeout):
                if mode == "socket":
                    status = await connection.open_socket(user.path + "/socket?send_only=true", token)
                else:
                    await connection.send_header("POST", "/v1/streams/messages?account=" + user.id, token, "Transfer-Encoding: chunked\r\n")
                written_times.append(get_time())
                if mode == "stream":
                    status = await connection.open_stream()
                if mode == "batch" or status in (101, 200):
                    remainder, gap = (0, {}), random.choice((0, 0, 0.03))
                    for message in messages:
                        if not connection.writer.is_closing():
                            connection.write_line({"op": "send", **message} if mode == "socket" else message)
                            written_times.append(get_time())
                        await asyncio.sleep(gap)
                if mode == "batch":
                    connection.writer.write(b"0\r\n\r\n")
                    status = await connection.read_header()
                if status not in (101, 200):
                    remainder = (status, await connection.read_body())
                while status in (101, 200) and len(results) < len(messages):
                    result = await connection.read_line()
                    if "index" not in result:
                        break
                    if result["index"] != len(results):
                        write_record("protocol_error", expected=len(results), reply=result)
                    store_result(result["error"]["status"] if "error" in result else 202, result)
        while len(results) < len(messages):
            store_result(*remainder)
    state.request_count -= 1
    return results


async def repeat_send(user, message, delay):
    await asyncio.sleep(delay)
    if state.is_sending:
        is_conflict = random.random() < 0.2 and not user.is_busy
        await send_batch(user, [{**message, "content_type": "conflict/1"} if is_conflict else message], random.choice(SEND_MODES))


async def run_pair(pair_index, sender, recipient, rate):
    """A third of the pairs have further members. Each of their messages goes to one member or to an array of them."""
    members = list(dict.fromkeys([recipient, *random.sample(users, random.choices((0, 2, 5, 24), (20, 5, 4, 1))[0])]))
    number, auto_retry_share, last_id = 0, random.choice((0, 0, 0.3, 1)), None
    while True:
        batch_size = random.choice((1, 1, 2, 4, 12))
        await asyncio.sleep(min(30, random.expovariate(rate / batch_size)))
        if not state.is_sending:
            return
        pending = []
        for number in range(number + 1, number + 1 + batch_size):
            name = f"{pair_index}.{number}"
            size = random.choice((16000, 3000)) if random.random() < 0.03 else random.randrange(300)
            is_array = len(members) > 1 and random.random() < 0.6
            addressed = random.sample(members, random.randint(1, len(members)) if is_array else 1)
            names, ids = zip(*(user.choose_name() for user in addressed + addressed[:is_array and random.random() < 0.1]))
            message = {"to": list(names) if is_array else names[0]}
            if any(ids):
                message["to_id"] = list(ids) if is_array else ids[0]
            accept_by = random.choice((-1, 0.5, 3)) if random.random() < 0.03 else None
            if accept_by:
                message["accept_by"] = (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=accept_by)).isoformat()
            if pair_index % 2 and random.random() < 0.5:
                message["thread"] = f"thread{pair_index % 5}"
            if random.random() < 0.2:
                message.update(body_base64=base64.b64encode(name.encode() + b"|" + random.randbytes(size)).decode(), content_type="application/x-test")
            else:
                message["body"] = name + '|\u00e9"\n<' + random.randbytes(size // 2).hex()
            if random.random() < 0.95:
                message["idempotency_key"] = name
            if random.random() < auto_retry_share:
                message["auto_retry"] = True
            if last_id and random.random() < 0.1:
                message["reply_to"] = last_id
            write_record("message", name=name, pair=pair_index, number=number, sender=sender.handle, accept_by=accept_by,
                         **({"recipients": [user.handle for user in addressed]} if is_array else {"recipient": addressed[0].handle}),
                         hash=hash_content(message)[1], auto_retry="auto_retry" in message)
            pending.append(message)
        for attempt in range(300):
            results, remaining = await send_batch(sender, pending, random.choice(SEND_MODES)), []
            for message, (status, reply) in zip(pending, results + [(-1, {})] * len(pending)):
                if status == 202:
                    last_id = reply["id"]
                    if random.random() < 0.05:
                        start_task(request_action(sender, last_id, "cancel", random.choice((0, 0, 1, 20)) * random.random()))
                    if random.random() < 0.05:
                        start_task(request_action(sender, last_id, "status", random.choice((0, 5, 90)) * random.random()))
                    if random.random() < 0.1 and "idempotency_key" in message:
                        start_task(repeat_send(sender, message, random.choice((0, 10 * random.random(), 120 * random.random(), random.uniform(100, 120)))))
                elif status in (404, 409, 410) or status == 403 and "moved_to" not in reply["error"] or "idempotency_key" not in message and is_ambiguous({"status": status, "reply": reply}):
                    write_record("abandon", name=hash_content(message)[0])
                else:
                    remaining.append(message)
            pending = remaining
            if not pending or not state.is_sending or random.random() < 0.04:
                break
            await asyncio.sleep(min(3, 0.2 * 2 ** attempt) * random.random())
        for message in pending:
            write_record("abandon", name=hash_content(message)[0])


async def probe_token(user):
    """Creates a token, uses it, revokes it and uses it again, with faults in between."""
    owner_token = user.token
    status, created = await call_api(user.relay, "POST", user.path + "/tokens", owner_token, {"name": "probe"})
    if status not in (200, 201):
        return
    for is_revoked in (False, True):
        for probe_index in range(8):
            await asyncio.sleep(probe_index and random.uniform(0, 12 if is_revoked else 2))
            status, _ = await call_api(user.relay, "GET", user.path + "/events?limit=1", created["token"])
            write_record("token_probe", account=user.handle, is_revoked=is_revoked, status=status)
        if is_revoked or (await call_api(user.relay, "DELETE", f"{user.path}/tokens/{created['id']}", owner_token))[0] not in (200, 204):
            return


async def probe_new_accounts(home):
    """Creates a batch of accounts, which no epoch lists, and uses the tokens of the confirmed ones until the run ends."""
    tokens = {"new" + uuid.uuid4().hex[:12]: "hm_owner_" + uuid.uuid4().hex for _ in range(random.choice((1, 4)))}
    batch = [{"account": handle, "token_sha256": hashlib.sha256(token.encode()).hexdigest()} for handle, token in tokens.items()]
    status, reply = await call_api(home, "POST", "/v1/admin/account-batches", home.admin_token, {"accounts": batch})
    confirmed = [handle for handle, result in zip(tokens, reply["results"]) if "created" in result] if status == 200 else []
    write_record("new_accounts", relay=home.index, status=status, confirmed=confirmed)
    while confirmed:
        for handle in confirmed:
            status, _ = await call_api(home, "GET", "/v1/whoami", tokens[handle])
            write_record("token_probe", account=handle, is_revoked=False, status=status)
        await asyncio.sleep(random.uniform(0, 60))
