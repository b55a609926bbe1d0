# Key agreements on a busy relay

## Problem

Each new pair of accounts costs both of its relays one X25519 agreement. In profiles that is 7% of a relay's CPU in
`dense`, 13% of the whole machine in `peak`, and 70% of a relay whose one account hears from 15,000 new senders a second.
All figures here are from real processes.

## A vector ladder, reverted

The relay uses the scalar assembly of cloudflare/circl. Commits 2135232, cb96168 and 8ab35a6 added a Montgomery ladder of our
own, first for eight agreements at once with AVX-512 IFMA, and then for four with AVX2 and one shared inversion.
It was measured later, at 6ce3492 against its revert 44568d4:

| | circl | Ladder |
|---|---|---|
| One agreement on a busy host, µs | 65, 65, 63 | 52, 36, 33 |
| `peak`, 8 s: µs a message | 148, 148, 149 | 140, 141, 142 |
| `peak`, 8 s: p99, ms | 623, 844, 983 | 746, 664, 713 |
| `dense`, µs a message (side by side on a busy machine) | 66, 61, 62 | 60, 65, 64 |

That is 5% at peak, and nothing measurable in `dense`. It was reverted because it was unaudited field arithmetic on long-term account keys, with inputs that other parties choose.
A rare carry error there can reveal the key, and random tests do not find such errors. A maintained library with a batch
interface would be the way to get this gain back.

Not built: caching each account's Montgomery form. Its inversion is a tenth of an agreement, and a new sender gains nothing.

## The scheduling limited a hot relay, not the arithmetic

With 7,500 new senders a second, 80 ms links and 128 relays on 8 saturated cores, the hot relay used only 0.4 of a core and
delivered about 4,400 messages/s. Its agreement queue overflowed 147,516 times, and 22% of the sends were refused.

The first guess was UDP buffer overflow, but under 0.1% of the datagrams were lost. The cause was that only `Advance` started
workers. A relay that batches advances every 20 ms or more on such a machine, and 4 workers with 32 agreements each make at
most 6,400 a second.

| Commit | Change |
|---|---|
| b353b75 | A further worker starts only for a full batch. Its own gain was not measured; bfb9028 replaces it. |
| 22cdb1a | A finished batch starts the next. |
| 286f9db | Jobs that have overlapped for 10 ms get a processor each. A starved relay uses little CPU, and so had lowered `GOMAXPROCS`. |
| bfb9028 | The hot account gets no inline agreements, and a further worker needs a backlog of 128 for each busy one. |

One run each with 96 relays on 8 saturated cores gave a p50 of 5,702 ms with 20,460 refusals at b353b75, 877 ms with none at
22cdb1a, and 1,901 ms with 2,263 once 286f9db was added.

The next test has 24 relays. The hot one shares 3 cores with 8 busy loops. The four versions ran at the same time on separate
cores, which rotated between the three runs. Each row adds to the one above; there were 80,600 messages.

| Version | p50, ms | Refused |
|---|---|---|
| b353b75 | 1,081, 471, 541 | 1,148, 0, 440 |
| 22cdb1a | 795, 991, 827 | 8,057, 401, 185 |
| 286f9db | 1,262, 1,114, 688 | 3,107, 433, 0 |
| **bfb9028** | 483, 324, 360 | 4,456, 0, 129 |

So the first two changes gain nothing alone in this test, and may lose; only all three together have the lowest median.
With 10 busy loops, three threads get at most 0.69 of a core, and the relay needs 0.6. Then the result is bimodal: 1,212, 713,
307 and 1,278 ms. Batches that grow to 256 with the backlog, to take the mutex less often, gave 2,851, 565, 360 and 479 ms
and were dropped. A hot relay needs a core of its own.

## A regression from 286f9db

In `peak`, a relay sleeps between batches, so its jobs overlap for 10 ms without any backlog. Relays then left the cheap
single-processor mode. Four wrong suspects were reverted in turn first: the commit pacer, the zero fill, the monitor thread's
sleep and the 7 ms interval. Since a98db54, a relay that batches waits for 200 ms. The test above was not repeated with it.

| `peak`, 8 s | µs a message | p50, ms |
|---|---|---|
| 10 ms | 154, 148, 141 | 352, 117, 72 |
| **200 ms** | 130, 130, 129 | 57, 45, 44 |

## Fewer rules, and batches that follow the turnaround

The exclusion of a hot account and the two thresholds for further workers were deleted (`d93118c`). A relay with over 200 agreements a second runs none inline. In the profile of a large relay,
inline agreements had been 8% of the time under its mutex.

A worker gets its next batch only when the state machine runs. On saturated real machines a step took 0.5 to 2 s, which limits four workers with 32 agreements each to 256 a second (calculated).
Batches that grow with the backlog had been dropped above, and they delay a quiet account behind a hot one. So a batch now grows with the time that the previous one took to return. Only a unit test shows its gain.
