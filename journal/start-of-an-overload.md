# The start of an overload

## Problem

32 relays on one core are offered three times their capacity, and must deliver half of it in the first 10 s. [That often failed](bugs/tests/overload-test-fails.md). The capacity is measured with warm
keys, while the start has none, and a message of a new pair costs two key agreements and about one more hop. Reading and refusing the excess takes about 12 µs a line, or 30% of the core.

## Options

Twelve attempts of the whole test for each variant, fourteen at a time on an otherwise idle machine with 32 cores. The limits are in seconds of work, and apply for a second after a refusal. *Small start* also
applies the last column's limit to new pairs before any refusal, once a commit has taken 200 ms.

| Cached pairs | New pairs | Small start | Capacity, median | Goodput, mean | Share | Under half |
|---|---|---|---|---|---|---|
| 3, or 1.5 in congestion | 2, or 1 | | 6,100 | 3,260 | 29 to 77% | 3 |
| **3** | **1** | | 7,000 | 4,060 | 49 to 91% | 1 |
| 3 | 0.5 | | 6,500 | 3,670 | 34 to 95% | 5 |
| 3 | 0.5 | 1 | 4,600 | 3,840 | 61 to 111% | 0 |
| 1.5 | 0.5 | 1 | 4,500 | 3,510 | 56 to 117% | 0 |
| 2 | 0.25, and half the least second of work | 1 | 4,500 | 3,490 | 55 to 109% | 0 |
| 3 | 0.1 | 0.5 | 3,800 | 3,490 | 63 to 124% | 0 |

The small start looks like the fix: it passed 48 of 48 attempts, and its first 2 s delivered 3,000 to 8,000 messages instead of 100 to 6,000. But it passes mostly by **lowering the measured capacity**. It refuses early in the
ramp, which then ends sooner, and its goodput is no higher. That would trade the highest sustained rate for a test, so it was rejected.

The second row raises the goodput by a quarter, and deletes the halving. Its cost is a standing queue of 3 s instead of 1.5 s in lasting overload. The test of the halving now checks that congestion refuses only new pairs.

## Refusals at a cold start

`dense` refused sends at rates that it then sustained, all in its first two seconds. A relay that has delivered nothing has a limit of about 200 messages once a commit takes 200 ms, and the first key agreements cause such a commit.
Receipts still come quickly then, which is better evidence, so I let one outweigh congestion and slow commits for 100 ms. At 40,000 a second, which saturates four cores of a shared host, the first second had 1,294 refusals
against 6,723, but the whole run had 7,000 against 7,800. That is one run each, and **no proven gain**; an earlier commit had 2,900 and 4,200 there. So it was reverted: see the commit
"Let a quick receipt outweigh congestion in admission". **These refusals remain.**

## Result

With the second row, that trial and [smaller traffic in congestion](saturated-peers.md), on a host with a load average over 100, the test had 23, 41, 54, 60, 62, 65, 74 and 76%. **So it is better, and not fixed.** As an expected failure it would now
often run all of its 20 attempts and then fail. It is therefore an ordinary test with the same load and limit, which CI does not run.

What remains is visible in each run: the first 3 s deliver almost nothing, while the 7,000 messages of the first 300 ms pass each stage together. In one profile the relays had also left batching in the later seconds, since
each had under three inputs an interval. Neither of these was measured: batching for as long as the links are congested, and a small start that applies only until a throughput is known.

## Second attempt: the roofline of the first 2 s

At 6b503134 the first 2 s were judged too, and `TestOverloadStartsBelowHalfOfTheCapacity` does so again. They have at most 4% of the capacity. `perf` on the relays' core shows that it is never idle:

| Share of the core in the first | 2 s | 6 s, in another run |
|---|---|---|
| Reading sends, and saving or refusing them | 26% | 25% |
| Garbage collection | 16% | 5% |
| Key agreements | 12% | 9% |
| The runtime's monitor threads | 10% | 7% |

Half of the capacity in 2 s is C messages, about 6,500. Those need 0.6 s of key agreements and 0.7 s of ordinary work. The refusals take 0.5 s, and a message passes about eight stages, each of which waits for
32 processes' turns: 0.4 s more are in flight at the end. That is 2.2 s without any collection (calculated). **So the limit cannot be met while the admitted messages are of new pairs,** and at the start all are.

The two open ideas were measured, at 21,000 sends a second and one run each. The cores' speed varied by 1.4, so a thread on the same core timed X25519, and the counts are scaled to 50 µs an agreement.

| Variant | Delivered in the first 2 s, unscaled | In 10 s, scaled |
|---|---|---|
| Unchanged | 565 | 38,300 |
| New pairs are limited to half a second of work, also before any refusal while no throughput is known | 486 | 27,200 |
| That, and a burst ends at a commit of 50 ms | 153 | 24,800 |
| Batching never ends, and the collector leaves its quiet setting at the first sample | 106 | 30,800 |

A shorter queue *lowers* the goodput. Senders without an active message are exempt, and nearly all of theirs are of new pairs that never recur; the limit only keeps out the busy senders, whose keys would
be used again. Nothing was kept. What would help is a cheaper agreement, which [needs a maintained library](key-agreements.md#a-vector-ladder-reverted).

CI judges the first 10 s in the simulator, where they have 90% of the capacity. Its first 2 s have 46 to 57% over four seeds, although a key agreement costs nothing there, and are not judged.
