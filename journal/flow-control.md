# One owner for the decision to send

## Problem

At `2d12b00` a request passed seven gates: the pair's window, its deferral, the relay's pacer, the destination's credit, the retry
budget, three probe budgets and the expedite bypass. Thirteen flags, written from eleven files, said which applied. A review's
ablation showed that ten mechanisms could go together with no loss, and that three were essential: the pacer, the credit and the
"queued" report. All figures here are simulated unless they say otherwise, with the plans of `internal/sim/overload_test.go`.

## Options

| Option | Result |
|---|---|
| One window over every request | Not built. The congestion signal is shared by all links and decays over seconds. A relay that does not cause it would shrink its window to one request and refuse its own clients. |
| A window over every request, sized as throughput times a target delay | Not built. It needs no signal, but a large relay's step from idle to its peak would wait for several round trips. |
| Credit from the recipient in each answer, as in Homa | Not built. Nearly all traffic of a hot recipient is a sender's only message, which no credit can precede. |
| The relay's queue holds senders, with destinations as gates | Not built. A flow that passes its destination's gate and then waits for the relay needs a reservation, or all flows wake at once. |
| **Urgent requests pass; the rest wait in a queue of destinations, each with a queue of flows** | Chosen (`b2fcb7d`). Fairness between senders comes from their allowance of urgent bytes and from the log queue. |

The result is `delivery/flow`, which cannot reach the engine. The hot recipient detector, the commit delays, prefetching, the retry
budget, the probe budgets, `inheritSlowdown` and `ratelimit.Pacer` were deleted, and three settings with them.

## Old and new

Three seeds each, with both designs on the same transport, shortly before `b2fcb7d`.

| Plan | Old | New |
|---|---|---|
| Healthy backlog, s | 6.2, 5.3, 5.0 | 7.0, 6.0, 7.2 |
| Saturated with a long queue: redundant copies | 480, 366, 334 | 198, 102, 117 |
| Saturated with loss: copies | 1,961, 1,521, 1,599 | 1,233, 811, 1,182 |
| Hot recipient returns: s; copies | 47, 44, 48; 44, 44, 119 | 50, 44, 49; 28, 23, 19 |
| Hot recipient pauses: copies | 75, 68, 49 | 74, 90, 65 |
| Large relay pauses for 30 s: sends refused | 4,052, 3,596, 3,506 | 0, 0, 0 |
| Three times the capacity: deliveries a second; copies | 768, 791, 730; 1,135, 691, 940 | 769, 795, 780; 172, 226, 131 |

So the smaller design is about as fast, sends fewer copies, and is a second slower on a healthy backlog.

Two later changes elsewhere moved these figures. With the transport's delay-based window (`574f229`), the link to a replica falls to its
minimum on a saturated machine, commits lag by 5 s, and the overload plan's tail grew from 3 to 12 s ([later found](restored-flow-tests.md#the-drain-after-overload) to have other causes). With learned routes (`6b64c50`), the paused hot
recipient's p99 doubled. I presume that more direct links share fewer datagrams, which is all that this plan limits.

## What each part gains

At `270e681`, with one part disabled at a time. Three seeds.

| Disabled | Plan | With it | Without it |
|---|---|---|---|
| The relay's window | Saturated, long queue: copies; refusals | 110, 36, 64; 0 | 5,675, 2,992, 3,256; 633, 255, 356 |
| | Saturated, loss: copies; p99, s | 1,255, 609, 1,026; 2.5, 1.7, 1.8 | 7,753, 7,196, 7,136; 6.6, 6.4, 6.0 |
| The destination's window | Hot recipient returns: copies | 19, 18, 21 | 72, 67, 94 |
| | 16 MB out; in over 5 Mbit/s: the others' p99, s | 1.1, 1.2, 1.2; 0.5, 0.4, 0.5 | 3.6, 1.4, 1.2; 0.7, 1.0, 0.7 |
| Urgent requests | Saturated, long queue: p99, s | 3.3, 1.8, 1.7 | 10.1, 9.3, 9.2 |
| | Partition: refusals | 0 | 631, 639, 315 |
| Congestion in the timeout | Saturated, long queue: copies | 110, 36, 64 | 200, 152, 176 |
| The "queued" report | Hot recipient pauses: copies; p99, s | 120, 209, 181; 2.8, 3.5, 3.2 | 317, 426, 395; 3.7, 4.5, 4.3 |
| Early probes after a return | Partition, s | 4.1, 4.5, 4.1 | 76, 105, 107; after the fix below 7.1, 5.3 |

The destination's window no longer shortens the hot recipient's return, since the relay's window now shrinks on "queued" reports too.
That shrinking has no ablation of its own beyond a unit test.

## What failed

- **Bytes released without their request.** The first version counted a flow's bytes in flight and let any answer release scheduled
  bytes first. A flow that began with 8 urgent requests then kept 8 more than its window in flight for good. On a slow link the other
  accounts waited 2 to 4 s. Each request now has a ticket (`d543cd6`).
- **A lost timer.** An answer "held" for a message that had just been marked lost left its conversation without a timeout. One message in
  one seed arrived after 262 s. A seeded test now checks that everything arrives soon after loss ends (`0ee2fd6`).
- **A hint that overtakes a report.** The ablation of early probes showed 4 of 3,790 destinations waiting two minutes. I expected lost hints,
  but each had got one. The report of absence for an earlier probe came after it, and restored the long backoff. The early probes had hidden that.
- **Samples from a pause.** Answers that a relay read after its own pause of 30 s gave timeouts of 10 s, and a few messages took 29 s. Samples
  above 10 s are dropped, and deviation raises a timeout to 4 s at most.
- **A timeout of 4 s after a "queued" report.** It halved the copies at a paused hot recipient (33, 61, 45), but a relay that drops
  messages and reports them as queued then held a busy pair's p99 at 3.7 s, against a limit of 2 s. The report replaces one timeout, as before.
- **128 KiB of urgent bytes for each sender.** One pair that stepped to 5,000 messages a second at 320 ms had delivered 1,911 of its first
  5,000 after 1.45 s. The log queue protects the sender's own uplink, so the allowance is 512 KiB for a flow.

## A hot recipient on real processes

48 relays at 80 ms send 7,200 or 9,600 messages a second, nearly all from new pairs, to 2,000 accounts of one relay on one core. It is paused for 1 s. As in
[queue-reports.md](queue-reports.md), the build ignores samples above 450 ms in the relay's estimator, so that no sender learns the delay. A quiet machine, three runs
of `deb7df9` with that change:

| Messages a second | Core used | Copies | Seconds with a p99 above 500 ms | Refused |
|---|---|---|---|---|
| 7,200 | 0.55 to 0.63 | 1.0, 1.2, 1.0% | 1, 3, 1 | 0 |
| 9,600 | 0.69 to 0.79 | 1.0, 1.9, 1.0% | 3, 7, 4 | 0 |

Those counts include the first second. No run had a storm. Before that, on a shared machine, a relay that got a third of a core for half a core of work rejected 418,000
requests for 150,000 messages: the agreement queue held 0.3 to 0.6 s of the peak, and each "busy" was retried after 600 ms. So the queue now holds 32 MiB, "busy" counts
as "queued", and a backlogged log is reported too (`02a7e04`). Those three were not measured apart.

I also let the last hop report from 300 ms of round trip plus send backlog, instead of 500 ms of round trip. It saved 6 to 13% of the copies in simulation. On real
processes it was worse in all three runs, but the host took 2 to 400 times more CPU from those, so that shows nothing. It was dropped.

## Probes at a stalled relay

On 40 real machines at `3713c1a`, the largest relays did not recover from a pause of 30 s. Links, the API, the overlay and replication each had a part in that. Flow control's was this:
a relay whose log had stopped committing got 12,000 copies a second beside 1,800 new messages, opened each, and queued another answer. One sender's relay sent 0.6 probes for each first attempt.

Each of that relay's 130,000 accounts is a destination of its own, and the simulated plans have a few hundred. I found three causes by reading the counters, and did not separate them:

- Every late answer ended an outage, and so started 8 early probes. 1,400 such answers in 10 s match the 12,000 probes.
- Each new message for such a destination sent a copy of the oldest.
- Answers from healthy relays grew the relay's window faster than the reports shrank it. By calculation, a backlog could reach four times the new traffic.

A destination now remembers that it was reported as queued, and a relay with a standing queue of answers says "busy" before it opens a request. In the unit model, a stall of a minute
with 12,000 messages for 2,000 accounts took 16,009 requests before and 10,479 after.

Checking the watches took 6.6% of one saturated relay, in scans of the whole list. A pass now takes 256 targets every 20 ms.

## Probes of offline recipients

In a run of 2,560 relays on real machines, with a tenth offline, half of all packets were probes. Each offline destination got a retry and three quick probes against a false
report, and every later probe was deflected, which takes 14 to 18 hops if the target is really absent.

| Option | Result |
|---|---|
| A token bucket for the quick probes | Not built. A burst that covers a lying relay's victims would last a typical relay seven minutes. |
| No retry after the first report | Not built. That retry repairs holes in the ring next to a silent hub. |
| Audit a share of the outages, which adapts to how many reports prove false | Little gain by itself. Popular offline accounts were all found before the first confirmation, and stayed audited. |
| **That, with each late probe drawn by itself, the others on the shortest path, and at least 25 s apart** | Chosen |

Simulated: 300 relays, a tenth killed at the start, 49,268 messages in 50 s, and three hubs paused for 15 s. One run each.

| | Retransmissions | Deflections | Transits | p99; p99.9, ms |
|---|---|---|---|---|
| Before | 16,838 | 9,828 | 140,287 | 283; 655 |
| Audits by outage | 15,079 | 7,487 | 121,945 | 283; 614 |
| **Audits by probe** | 9,994 | 2,160 | 74,025 | 283; 623 |

About 35,000 of those transits are first attempts (calculated). The cost: behind a relay that lies about a few destinations, while other reports are true, a message can now wait for 16 s
or more instead of 2 s, and can fail if only a deflected path leads around that relay. [false-absence.md](false-absence.md) limits that.

The worst window after a healed partition also rose from 0.9 to 1.1 s to 1.1 to 4.0 s: a message that meets the unmerged ring now waits for its hint. A longer plan, of 100 s with an epoch change and six silent
hubs, showed no such cost. Its transits fell from 480,823 to 232,018, with a p99 of 324 ms both times and a worst window of 500 and 492 ms.

## Unit tests that changed

Six tests of `2d12b00` failed on the new design, and were at first weakened or retimed. [restored-flow-tests.md](restored-flow-tests.md) says how each was restored.

Deleted with their mechanisms: the tests of commit delays, the hot recipient detector, the pacer, the preference for cached keys, the halving of limits, the limit on stalled messages during congestion, and the
hot account's exclusion from inline agreements.

## The engine's CPU

`BenchmarkMessage`, changed to 75,000 accounts a side, took 25 µs for both ends at `2d12b00` and 29 µs near `8be3340`, with the profiler on. That is one run each on a busy machine, and the later engine does more. The profile
is flat: cache misses in the session check (12%), the key cache (8%), the handle index (5%) and the mailboxes, and 8% of ciphers. Flow control and admission are not in its first 80 entries. I estimated 2 to 3% each for
an open-addressing key cache, a cached key prefix and a cached last channel for each sender, and built none.

## A probe's path is not its destination

Random seed 376 missed the 30 s limit on recovery by 19 ms. The recipient's relay spent 20 s restoring its log and answered every probe with "busy". Each probe takes a new varied
path, and after the relay was ready two of those in a row found no route. Each cost a whole interval of about 3.5 s, although the probe before them had reached the relay.
A probe that finds no route directly after a busy reply is now repeated after 250 ms. That happens at most once for each busy reply, so a lying relay can at most double the probes.
Keeping the path after a busy reply would be simpler, but that reply is not authenticated, and a dropping relay could then hold a sender on its path.

## A delay signal for the relay's window: no gain

After a large relay's pause, its backlog has one or two messages for each destination, so the destinations' windows do nothing, and new messages waited 1 to 2 s for about 15 s on real machines. A trial shrank the
relay's window for each scheduled answer that took over twice the urgent ones' mean plus 150 ms. In the simulator, a relay with 30% of the accounts resumed on a machine of 5,500 datagrams a second.
Its new messages had a p50 of 0.82 and 0.87 s without the signal and 0.69 and 0.77 s with it, and a p90 of 8 s either way. Its log had stalled, so most requests were probes that no window limits. The signal was not kept.
