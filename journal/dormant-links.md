# A large relay's pause: dormant links, and sends that expire

**Problem.** After a 30 s pause of the largest relay, the worst 10 s had an infinite p99. A trace showed four causes: its links had
ended, so it refused sends as cut off; about 11,000 sends of the pause waited in its TCP buffers ahead of the new ones; its peers'
backlog drained through one queue; and the ring was repaired twice. This entry is about the links and the stale sends.

## What each change gains

Real processes on a busy shared machine, one run each, so trust only large differences. Nine relays at 80 ms; the paused one has
99,000 accounts on 2 cores and sends or receives 6,300 messages a second. Seconds:

| Code | Sends refused after the resume | p99 of the first second | Worst 10 s |
|---|---|---|---|
| e379b46e | 810, `not_ready` | | infinite |
| `accept_by`, and no refusal while relinking | 0 | 8.4 | 8.4 |
| That, and no link ever ends | 489, `not_ready` | 6.4 | infinite |

**The first guess was wrong: links were not the bottleneck.** With no handshake and no stale send, the median of the first second
was still 4.8 s, because 72,000 waiting messages drained in arrival order for 6.5 s. That needed
[another rule](../docs/design/flow-control.md). Dormancy pays only where a relay has thousands of links, each of which costs 0.54 ms
of key agreements.

The refusals of the third row came 2 s after the resume, probably because all eight peers counted as silent at once while the relay
was saturated. The first form of the rule, "accept sends for 2 s after a pause", had missed them. It is now one rule without the pause:
**a relay is cut off once it has had no responsive link for 2 s.** The cost is that a relay which is really cut off takes sends for 2 s longer.
Those are saved when it returns, or end in `unavailable`.

## Which links stay dormant

| Option | Result |
|---|---|
| Every link lasts 2 minutes (the commit "Keep every silent link dormant for two minutes") | At least 20 tests of `replica`, `transport` and `overlay` fail. Witnesses are replaced and statements made 110 s late, and relays behind NAT wait for a peer that has changed its gateway. **It is also unsafe:** a restored owner waits `discovery_timeout`, 20 s, for replicas that it has forgotten, and those dial it only once their link has ended. |
| The same, but `replica` treats a dormant link as absent | Not built. It tests for a link in about 30 places, and one end cannot reset a replica session without the other. |
| Links end, but keep their keys for a resumption | Not built. It saves the key agreements, and none of the round trips or lost state. |
| **Only links with a bulk relay at one end, and only while nothing but routes use them** | Chosen. Small relays, which leave for good far more often, behave as before. |

So a paused relay still links again to its replicas, its witnesses and the owners whose logs it holds. In a network of ten relays
that is every link, and the benchmark above does not exercise dormancy at all. In simulation, a relay with 3,000 accounts and 23 peers
resumes after 90 s without a handshake (`TestLargeRelayKeepsItsLinksThroughAnOutage`).

Details that turned out to matter:

- The peers' probes overflow the paused socket, and the next is up to 4 s away. So the resumed relay pings, and a peer that hears
  anything on a dormant link probes at once. Dormant probes carry no segment.
- An acknowledgement after 30 s would be a round-trip sample, and would make the peer's links count as congested. It gives none.
- The relay's own pause does not count as idle time, which would reset every congestion window.
- A replica's link does end, and its successor inherited the window only if the peer's notice of the end had been lost. Otherwise the
  first commit came 1.6 s after the resume, behind slow start. Keeping the window carries 12 MB instead of 1.3 in the first 1.5 s at 200 ms
  (`TestBusyLinkKeepsItsWindowThroughAPause`). Without load, the first commit takes five round trips, 414 ms in virtual time.
- A request for a dormant host fails as absent instead of queueing, as it did when the link ended.
- A relay that is cut off asks peers for a tunnel, and those links end: 9 of 23 in that test.

## A chain reaction that dialling had hidden

With dormant links, `TestRepairsBackOffWhileALargeRelayReachesOnlySomePeers` showed 2,000 link requests a second from the large
relay, against a budget of 32. Each redirect names the accounts around the requester. Those were known entries, but each ended the
backoff of the slot that faced it, whose request was redirected in turn. Before, the tasks had probably been slowed by failing dials.
A contact that is already a live entry no longer ends a backoff.

## `accept_by`

| Option | Verdict |
|---|---|
| A relative timeout in the request | The relay cannot tell how long a line waited in the client's or a proxy's buffers. |
| The relay drops what it reads just after a pause | It would refuse sends that a client with a long timeout still expects, and miss those behind a proxy. |
| The Go client derives the field from its context | Earlier relays refuse unknown fields, and a client that has had no response does not know the relay's clock. |
| **An absolute time on the relay's clock, set explicitly** | Chosen. `deadline` already refers to that clock, and responses report it. |

The check precedes the shard's mutex and the lookup of the idempotency key. So a stale line costs only its decoding, and an expired
repetition gets 410 although its original may be saved. The refusal is permanent, and does not suspend the pair's later lines.

The benchmark sets the field only with `--accept-within`, because earlier relays reject it. An expired send counts as refused, with
the cause `send_expired`. One that was scheduled during the pause was never part of the key number, but it now lowers the share of all
sends that arrive: in the runs above, 11,300 of 309,000 were refused that could have arrived about 30 s late.
