import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { createHash } from "node:crypto";
import { Account, Operator, Outbox, Relay, RelayError, type MailboxEvent, type OutboxEntry, SendError } from "../src/index.js";
import { bobID, FakeGroup, refuse, respond, useVirtualTime } from "./fake_group.js";

const listBodies = (group: FakeGroup) => group.saved.map(({ body }) => body);
const getDelivery = (send: Promise<unknown>) => send.then(() => "saved", (error: unknown) => (error instanceof SendError ? error.delivery : error));

await test("sends keep their order through refusals and lost responses, by handle or by ID", async (context) => {
  const runFor = useVirtualTime(context), group = new FakeGroup(), account = await group.connect().signIn("token");
  let requestCount = 0;
  group.interceptSend = (_, save) => {
    if (++requestCount % 3 === 0) return save();
    if (requestCount % 3 === 1) return refuse(429, "overloaded");
    save();
    throw new TypeError("fetch failed");
  };
  const bodies = ["0", "1", "2", "3", "4"];
  const sends = Promise.all(bodies.map((body, index) => account.send({ to: index % 2 ? bobID : "bob", body })));
  await runFor(20);
  assert.equal(new Set((await sends).map(({ id }) => id)).size, bodies.length);
  assert.deepEqual(listBodies(group), bodies);
});

await test("a message to several recipients keeps the order of each, and delays no other", async (context) => {
  const runFor = useVirtualTime(context), group = new FakeGroup(), account = await group.connect().signIn("token");
  const carolID = "c".repeat(32), daveID = "d".repeat(32), refusalsEndAt = Date.now() + 5000;
  group.interceptSend = ({ body }, save) => (body === "to bob" && Date.now() < refusalsEndAt ? refuse(429, "overloaded") : save());
  const sends = Promise.all([
    account.send({ to: bobID, body: "to bob" }),
    account.send({ to: [carolID, "bob"], body: "to both", thread: "at://post" }),
    account.send({ to: carolID, body: "to carol" }),
    account.send({ to: [daveID], body: "to dave" }),
  ]);
  await runFor(10);
  await sends;
  assert.deepEqual(listBodies(group), ["to dave", "to bob", "to both", "to carol"]);
  assert.deepEqual([group.saved[2]?.to, group.saved[2]?.thread], [[carolID, bobID], "at://post"]);
});

await test("a failed send says whether it may have been saved, and releases the next", async (context) => {
  const runFor = useVirtualTime(context), group = new FakeGroup(), account = await group.connect().signIn("token");
  let hasLostResponse = false;
  group.interceptSend = ({ body }, save) => {
    if (body === "lost, then refused" && !hasLostResponse) {
      hasLostResponse = true;
      throw new TypeError("fetch failed");
    }
    return body === "last" ? save() : body === "not ready" ? refuse(503, "not_ready") : refuse(403, "forbidden");
  };
  const sends = ["refused", "lost, then refused", "not ready", "last"].map((body) => account.send({ to: bobID, body }));
  const deliveries = Promise.all([...sends, account.send({ to: "nobody", body: "text" })].map(getDelivery));
  await runFor(250);
  assert.deepEqual(await deliveries, ["no", "unknown", "no", "saved", "no"]);
});

await test("a repeated key gets the delivery no only if the relay says that it has not saved it", async (context) => {
  const runFor = useVirtualTime(context), group = new FakeGroup(), account = await group.connect().signIn("token");
  const refusals = new Map<string, [number, string]>([["outage", [503, "not_ready"]], ["moved", [403, "forbidden"]], ["unsaved", [404, "unknown_recipient"]]]);
  group.interceptSend = ({ body = "" }, save) => { const refusal = refusals.get(body); return refusal ? refuse(...refusal) : save(); };
  const repeatSend = (body: string, idempotency_key = body) => getDelivery(account.send({ to: `renamed ${idempotency_key}`, body, idempotency_key }));
  const deliveries = Promise.all([repeatSend("saved"), repeatSend("outage"), repeatSend("moved"), repeatSend("unsaved"), repeatSend("unsaved", "generated_1")]);
  await runFor(250);
  assert.deepEqual(await deliveries, ["saved", "unknown", "unknown", "no", "unknown"]);
});

await test("in a browser, a refusal that can follow a saved original gives the delivery unknown", async (context) => {
  const runFor = useVirtualTime(context), group = new FakeGroup(), account = await group.connect().signIn("token");
  Object.assign(globalThis, { document: {} });
  context.after(() => Reflect.deleteProperty(globalThis, "document"));
  const refusals: [number, string][] = [[503, "not_ready"], [429, "overloaded"], [401, "unauthorized"], [413, "too_large"]];
  group.interceptSend = ({ body }) => refuse(...(refusals[Number(body)] ?? [500, "internal"]));
  const deliveries = Promise.all(refusals.map((_, index) => getDelivery(account.send({ to: String(index).repeat(32), body: String(index) }))));
  await runFor(250);
  assert.deepEqual(await deliveries, ["unknown", "unknown", "unknown", "no"]);
});

for (const isShared of [true, false]) {
  await test(`unawaited sends take linear work and few connections, with ${isShared ? "a shared recipient" : "distinct recipients"}`, async (context) => {
    const sendCount = 1000, group = new FakeGroup(), account = await group.connect().signIn("token");
    let readCount = 0;
    const countReads = (names: string[]) => new Proxy(names, {
      get(...values) {
        assert.ok(++readCount < 200 * sendCount, "the recipients are read too often");
        return Reflect.get(...values) as unknown;
      },
    });
    const bodies = Array.from({ length: sendCount }, (_, index) => index.toString(16).padStart(32, "0"));
    const addMessage = context.mock.method(Outbox.prototype, "addMessage");
    const sends = bodies.map((body) => {
      const send = account.send({ to: isShared ? [bobID, body] : [body], body });
      const { message } = addMessage.mock.calls.at(-1)?.result ?? assert.fail("no entry was added"); // which has a copy of the array
      message.to = countReads(message.to as string[]);
      return send;
    });
    await Promise.race(sends);
    assert.ok(group.saved.length < 200, `${group.saved.length} requests were open at once`);
    await Promise.all(sends);
    assert.ok(readCount >= sendCount, `only ${readCount} reads were counted`);
    assert.deepEqual(isShared ? listBodies(group) : listBodies(group).sort(), bodies);
  });
}

await test("a page whose handler has failed is read again", async () => {
  const group = new FakeGroup(), account = await group.connect().signIn("token"), stopping = new AbortController(), bodies: unknown[] = [];
  await account.send({ to: bobID, body: "first" });
  await assert.rejects(account.events.follow({ handleEvents: () => Promise.reject(new Error("locked")) }), /locked/);
  assert.equal((await account.events.fetchNext())?.length, 1);
  await account.send({ to: bobID, body: "second" });
  await account.events.follow({
    signal: stopping.signal,
    handleEvents(events) {
      bodies.push(...events.map((event) => event.type === "sent" && event.body));
      stopping.abort();
    },
  });
  assert.deepEqual(bodies, ["first", "second"]);
});

await test("an idle follower sends only long polls, and requests leave a frozen machine behind a load balancer", async (context) => {
  const runFor = useVirtualTime(context), group = new FakeGroup(), stopping = new AbortController();
  group.urls = ["https://b", "https://c"];
  const account = await group.connect().signIn("token");
  let eventCount = 0, frozenRequestCount = 0;
  const following = account.events.follow({ signal: stopping.signal, handleEvents: (events) => void (eventCount += events.length) });
  await runFor(1);
  group.requestedPaths.length = 0;
  await runFor(30);
  assert.deepEqual(new Set(group.requestedPaths), new Set([`${account.path}/events`]));
  group.states.set("b", "frozen");
  group.selectMachine = () => (frozenRequestCount-- > 0 ? "b" : "c");
  for (frozenRequestCount = 1; frozenRequestCount > 0; ) await runFor(0); // the next long poll
  for (const to of [bobID, "bob"]) { // the send, and the lookup
    frozenRequestCount = 1;
    void account.send({ to, body: to });
    await runFor(4);
    assert.equal(group.saved.at(-1)?.body, to);
  }
  await runFor(1);
  stopping.abort();
  assert.equal(eventCount, 2);
  await following;
});

await test("a stored outbox repeats an interrupted send under its key, but not with another token", async (context) => {
  const runFor = useVirtualTime(context), group = new FakeGroup(), account = await group.connect().signIn("token");
  const openOutbox = (tokenID: string) => {
    const entry: OutboxEntry = { message: { to: bobID, body: tokenID, idempotency_key: tokenID }, state: "sending", isInFlight: true, tokenID };
    return new Outbox(account, { store: { load: () => [entry], save: () => undefined } });
  };
  const own = openOutbox("1"), other = openOutbox("2");
  await runFor(1);
  assert.deepEqual([own.entries.length, other.entries[0]?.state, listBodies(group)], [0, "unsent", ["1"]]);
});

await test("a request waits longer for a machine of a slow group", async (context) => {
  const runFor = useVirtualTime(context), group = new FakeGroup();
  group.timeoutFactor = 4;
  const account = await group.connect().signIn("token");
  await runFor(1);
  group.states.set("a", "frozen");
  const send = account.send({ to: bobID, body: "slow" });
  await runFor(4);
  assert.deepEqual(listBodies(group), []);
  await runFor(8);
  assert.deepEqual(listBodies(group), ["slow"]);
  await send;
});

for (const state of ["killed", "frozen", "leaderless"] as const) {
  await test(`sends and reads leave a machine that is ${state}`, async (context) => {
    const runFor = useVirtualTime(context), group = new FakeGroup(), account = await group.connect().signIn("token");
    const stopping = new AbortController(), bodies: unknown[] = [];
    await account.send({ to: bobID, body: "before" });
    const following = account.events.follow({ signal: stopping.signal, handleEvents: (events) => void bodies.push(...events.map((event) => event.type === "sent" && event.body)) });
    await runFor(1);
    group.states.set("a", state).set("b", state);
    const send = account.send({ to: bobID, body: "after" });
    await runFor(4);
    await Promise.all([send, account.events.waitForNewest()]);
    stopping.abort();
    await following;
    assert.deepEqual(bodies, ["before", "after"]);
  });
}

await test("a client signs in through otherURLs while its first machine is down", async () => {
  const group = new FakeGroup();
  group.states.set("a", "killed");
  assert.equal((await group.connect({ otherURLs: ["https://b/"] }).signIn("token")).tokenID, "1");
});

await test("the token goes to no other relay, and to no unencrypted URL", async (context) => {
  const runFor = useVirtualTime(context), group = new FakeGroup();
  group.urls = ["https://a", "https://b", "http://c"];
  const account = await group.connect().signIn("token");
  await runFor(1);
  group.states.set("a", "killed").set("b", "other relay");
  const delivery = getDelivery(account.send({ to: bobID, body: "text" }));
  await runFor(250);
  assert.deepEqual([await delivery, [...group.hostsWithToken]], ["unknown", ["a"]]);
});

await test("an expired cursor is reported, and reading starts again", async () => {
  const group = new FakeGroup(), account = await group.connect().signIn("token"), stopping = new AbortController(), calls: unknown[] = [];
  await account.send({ to: bobID, body: "text" });
  await account.events.follow({
    after: "7", signal: stopping.signal, handleGap: () => calls.push("gap"),
    handleEvents(events) {
      calls.push(events.length);
      stopping.abort();
    },
  });
  assert.deepEqual(calls, ["gap", 1]);
});

await test("a sign-up is repeated with the hash of one token", async () => {
  const hashes: string[] = [];
  const fetch = (_: string, { body }: RequestInit) => {
    hashes.push((JSON.parse(body as string) as { token_sha256: string }).token_sha256);
    const refusal = { status: 503, code: "unavailable", retry_after_ms: 1 };
    return Promise.resolve(hashes.length < 2 ? Response.json({ error: refusal }, refusal) : Response.json({ id: bobID }));
  };
  const { token } = await new Relay("https://a", { fetch }).signUp("bob", "invitation");
  const expected = createHash("sha256").update(token).digest("hex");
  assert.deepEqual(hashes, [expected, expected]);
});

await test("a move is followed only to the named relay, over TLS, and once it serves the account", async () => {
  const hostsWithToken = new Set<string>();
  let isImported = false;
  const fetch = (url: string, { headers }: RequestInit) => {
    const { host, pathname } = new URL(url);
    if (new Headers(headers).has("Authorization")) hostsWithToken.add(host);
    if (pathname === "/v1/home") return Promise.resolve(Response.json({ relay_id: host === "impostor" ? "ff" : "ab12", urls: [] }));
    return Promise.resolve(isImported ? Response.json({}) : refuse(401, "unauthorized"));
  };
  const account = new Account(new Relay("https://old", { fetch }), bobID, "token");
  const moved = new RelayError("moved", { moved_to: "ab", moved_to_urls: ["http://plain", "https://user@credentials", "javascript:1", "https://impostor", "https://new/"] });
  await assert.rejects(account.followMove(moved), { status: undefined });
  isImported = true;
  assert.equal((await account.followMove(moved)).relay.url, "https://new");
  assert.deepEqual([...hostsWithToken], ["new"]);
});

const respondAfter = (millis: number, response: () => Response) => new Promise<Response>((resolve) => setTimeout(() => { resolve(response()); }, millis));
const isStatusPath = (path: string) => path.includes("/messages/");
const answerStatus = (millis: number, status: object) => (path: string) => (isStatusPath(path) ? respondAfter(millis, () => respond(200, status)) : new Promise<never>(() => undefined));
const messageCount = 10;

// Each case has the answer to every request after the sends, and the reasons of the expected notices.
const outages: Record<string, [FakeGroup["interceptRequest"], string[]]> = {
  "has no leader": [() => respondAfter(5000, () => refuse(503, "not_ready")), Array<string>(messageCount).fill("relay_unreachable")],
  "is silent": [() => new Promise(() => undefined), Array<string>(messageCount).fill("relay_unreachable")],
  "serves no event, and slowly a failed status": [answerStatus(3000, { state: "failed", reason: "no_route", delivery: "no" }), ["no_route", ...Array<string>(messageCount - 1).fill("relay_unreachable")]],
  "serves no event, but a delivered status": [answerStatus(0, { state: "delivered" }), []],
  "serves no event, but a pending status": [answerStatus(0, { state: "pending" }), []],
};

for (const [outage, [interceptRequest, expectedReasons]] of Object.entries(outages)) {
  await test(`follow gives the due notices within 5 minutes while the relay ${outage}`, async (context) => {
    const runFor = useVirtualTime(context), group = new FakeGroup(), account = await group.connect().signIn("token"), stopping = new AbortController();
    const events: MailboxEvent[] = [], listNotices = () => events.filter((event) => event.type === "failed");
    const following = account.events.follow({ signal: stopping.signal, handleEvents: (page) => { events.push(...page); } });
    const sends = Promise.all(Array.from({ length: messageCount }, () => account.send({ to: bobID, body: "text" })));
    await runFor(10);
    group.interceptRequest = interceptRequest;
    await runFor(259);
    assert.deepEqual(listNotices(), []);
    await runFor(30);
    assert.deepEqual(listNotices().map(({ reason }) => reason), expectedReasons);
    assert.deepEqual(listNotices().map(({ id }) => id), (await sends).slice(0, expectedReasons.length).map(({ id }) => id));
    await runFor(60);
    assert.deepEqual(listNotices().map(({ cursor }) => cursor), expectedReasons.map(() => String(messageCount)));
    stopping.abort();
    await following;
  });
}

await test("follow adds no notice to an outcome that precedes its confirmation, but does to one that precedes a retry", async (context) => {
  const runFor = useVirtualTime(context), group = new FakeGroup(), account = await group.connect().signIn("token"), stopping = new AbortController();
  const formatDeadline = (seconds: number) => new Date(1000 * seconds).toISOString(), reasons: string[] = [];
  const pages = [["first", "retried"].map((id) => ({ type: "failed", id, to_id: bobID, reason: `timeout of ${id}`, deadline: formatDeadline(270) }))];
  group.interceptRequest = (path) => respondAfter(path.endsWith("/events") ? 500 : 2000, () => {
    if (path.endsWith("/messages")) return respond(202, { id: "first", to_id: bobID, deadline: formatDeadline(270) });
    if (path.endsWith("/retry")) return respond(202, { id: "retried", to_id: bobID, deadline: formatDeadline(271) });
    return pages.length > 0 && path.endsWith("/events") ? respond(200, { events: pages.pop(), cursor: "2" }) : refuse(503, "not_ready");
  });
  const following = account.events.follow({ signal: stopping.signal, handleEvents: (page) => { for (const event of page) if (event.type === "failed") reasons.push(`${event.id}: ${event.reason}`); } });
  const requests = Promise.all([account.send({ to: bobID, body: "text" }), account.retry("retried")]);
  await runFor(300);
  await requests;
  assert.deepEqual(reasons, ["first: timeout of first", "retried: timeout of retried", "retried: relay_unreachable"]);
  stopping.abort();
  await following;
});

/** Follows while send runs and for 299 s in all, and returns the reasons of the failed events. Only sends get an answer, unless answerRequest gives one. */
async function listNoticeReasons(context: TestContext, answerRequest: FakeGroup["interceptRequest"], send: (account: Account, restartFollow: () => void) => Promise<unknown>): Promise<string[]> {
  const runFor = useVirtualTime(context), group = new FakeGroup(), account = await group.connect().signIn("token"), reasons: string[] = [], calls: Promise<void>[] = [];
  let stopping = new AbortController();
  const restartFollow = () => {
    stopping.abort();
    stopping = new AbortController();
    calls.push(account.events.follow({ signal: stopping.signal, handleEvents: (page) => { for (const event of page) if (event.type === "failed") reasons.push(event.reason); } }));
  };
  group.interceptRequest = (path) => answerRequest(path) ?? (path.endsWith("/messages") ? undefined : new Promise<never>(() => undefined));
  restartFollow();
  await Promise.all([send(account, restartFollow), runFor(299)]);
  stopping.abort();
  await Promise.all(calls);
  return reasons;
}

await test("follow gives no notice for delivered lists whose statuses take longer than one timeout", async (context) => {
  const recipientIDs = Array.from({ length: 20 }, (_, index) => index.toString().padStart(32, "0"));
  let sendCount = 0, statusCount = 0;
  const answerRequest = (path: string) => {
    if (path.endsWith("/messages")) return Promise.resolve(respond(202, { id: String(sendCount++), recipient_ids: recipientIDs, deadline: new Date(0).toISOString() }));
    return isStatusPath(path) ? respondAfter(1000, () => respond(200, { state: "delivered", recipient_count: 20, index: statusCount++ })) : undefined;
  };
  const reasons = await listNoticeReasons(context, answerRequest, (account) => Promise.all(Array.from({ length: 40 }, () => account.send({ to: recipientIDs, body: "text" }))));
  assert.deepEqual([reasons, statusCount], [[], 40]);
});

await test("follow gives a notice within 5 minutes for a deadline of a clock that was fast", async (context) => {
  const answerRequest = (path: string) => (path.endsWith("/retry") ? Promise.resolve(respond(202, { id: "1", to_id: bobID, deadline: new Date(3600000).toISOString() })) : undefined);
  assert.deepEqual(await listNoticeReasons(context, answerRequest, (account) => account.retry("1")), ["relay_unreachable"]);
});

await test("a follow that starts before an aborted one has returned gives notices", async (context) => {
  const reasons = await listNoticeReasons(context, () => undefined, (account, restartFollow) => {
    restartFollow();
    return account.send({ to: bobID, body: "text" });
  });
  assert.deepEqual(reasons, ["relay_unreachable"]);
});

await test("follow at the new home gives the notice of a message that the former one has saved", async (context) => {
  const runFor = useVirtualTime(context), group = new FakeGroup(), account = await group.connect().signIn("token"), notices: string[] = [];
  const handleEvents = (page: MailboxEvent[]) => { for (const event of page) if (event.type === "failed") notices.push(`${event.id}: ${event.reason}`); };
  const beforeMove = new AbortController(), afterMove = new AbortController(), former = account.events.follow({ signal: beforeMove.signal, handleEvents });
  const { id } = await account.send({ to: bobID, body: "text" });
  beforeMove.abort();
  await former;
  const moved = await account.followMove(new RelayError("moved", { moved_to: "group", moved_to_urls: ["https://new"] }));
  group.interceptRequest = () => new Promise(() => undefined);
  const following = moved.events.follow({ signal: afterMove.signal, handleEvents });
  await runFor(269);
  assert.deepEqual(notices, []);
  await runFor(30);
  assert.deepEqual(notices, [`${id}: relay_unreachable`]);
  afterMove.abort();
  await following;
});

await test("a client signs in through otherURLs while its first machine has been removed", async () => {
  const group = new FakeGroup();
  group.states.set("a", "removed");
  assert.equal((await group.connect({ otherURLs: ["https://b"] }).signIn("token")).tokenID, "1");
});

await test("an empty idempotency key is replaced, so a lost response adds no copy", async (context) => {
  const runFor = useVirtualTime(context), group = new FakeGroup(), account = await group.connect().signIn("token"), keys: (string | undefined)[] = [];
  group.interceptSend = (message, save) => {
    if (keys.push(message.idempotency_key) === 1) throw new TypeError("fetch failed");
    return save();
  };
  await Promise.all([account.send({ to: bobID, body: "text", idempotency_key: "" }), runFor(5)]);
  assert.match(keys[0] ?? "", /^generated_/);
  assert.deepEqual(keys, [keys[0], keys[0]]);
});

await test("a send goes to the recipients that its array had at the call", async (context) => {
  const runFor = useVirtualTime(context), group = new FakeGroup(), account = await group.connect().signIn("token"), members = [bobID];
  void account.send({ to: members, body: "first" });
  members[0] = "c".repeat(32);
  void account.send({ to: bobID, body: "second" });
  await runFor(5);
  assert.deepEqual(group.saved.map(({ to }) => to), [[bobID], bobID]);
});

// The first message's lookup is slow, and the second's has the other side of bob's rename.
for (const [firstName, secondName] of [["next", "bob"], ["former", bobID]] as const) {
  await test(`a message to the ${firstName} handle of an account does not follow a later one`, async (context) => {
    const runFor = useVirtualTime(context), group = new FakeGroup(), account = await group.connect().signIn("token");
    group.interceptRequest = (path) => (path.endsWith(firstName) ? respondAfter(1000, () => respond(200, { account: firstName, id: bobID })) : undefined);
    const deliveries = Promise.all([account.send({ to: firstName, body: "first" }), account.send({ to: secondName, body: "second" })].map(getDelivery));
    await runFor(5);
    assert.deepEqual([await deliveries, listBodies(group)], [["no", "saved"], ["second"]]);
  });
}

await test("a message with its own key is not saved under a handle that is listed just after its lookup", async (context) => {
  const runFor = useVirtualTime(context), group = new FakeGroup(), account = await group.connect().signIn("token"), refusalsEndAt = Date.now() + 3000;
  let isListed = false;
  group.interceptRequest = (path) => (path.endsWith("next") && isListed ? Promise.resolve(respond(200, { account: "next", id: bobID })) : undefined);
  group.interceptSend = (message, save) => {
    const { to, to_id, body } = message as typeof message & { to_id?: string };
    isListed ||= to === "next";
    if (to_id && to_id !== bobID) return refuse(409, "recipient_changed");
    return body === "first" && Date.now() < refusalsEndAt ? refuse(429, "overloaded") : save();
  };
  await Promise.all([account.send({ to: bobID, body: "first" }), account.send({ to: "next", body: "second", idempotency_key: "key" }), runFor(10)]);
  assert.deepEqual(listBodies(group), ["first", "second"]);
});

await test("a follower learns replaced machines before its own fails", async (context) => {
  const runFor = useVirtualTime(context), group = new FakeGroup(), account = await group.connect().signIn("token"), stopping = new AbortController();
  const following = account.events.follow({ signal: stopping.signal, handleEvents: () => undefined });
  await runFor(1);
  group.urls = ["https://a", "https://d"];
  group.states.set("b", "killed").set("c", "killed");
  await runFor(40);
  group.states.set("a", "killed");
  void getDelivery(account.send({ to: bobID, body: "text" }));
  await runFor(5);
  stopping.abort();
  await following;
  assert.deepEqual(listBodies(group), ["text"]);
});

await test("a handle that is a dot segment is allowed and blocked by its ID", async () => {
  const group = new FakeGroup(), account = await group.connect().signIn("token");
  group.interceptRequest = () => Promise.resolve(respond(200, { id: bobID, urls: [] }));
  await account.setAllowed(".", true);
  await account.setBlocked("..", true);
  await new Operator(account.relay, "admin").setBlocked(".", true);
  assert.deepEqual(group.requestedPaths.filter((path) => path.endsWith(bobID)), [`${account.path}/allows`, `${account.path}/blocks`, "/v1/admin/blocks"].map((path) => `${path}/${bobID}`));
});
