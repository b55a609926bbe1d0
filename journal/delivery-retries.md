# Retries, probes and overload

Receipts are not acknowledged, and a relay can die after it acknowledged a hop, so the sender needs its own timeout. It must be
short enough for a p99 of 1 s through crashes, and must not multiply the load when the network is only slow.

## What each mechanism gains

Simulation: 80 relays, 4,000 accounts, 1,000 messages/s for 30 s, 80 ms round trip, the relays of 8 hubs paused from 10 s to 22 s.
Three seeds; each row changes one thing.

| Variant | Worst 10 s p99 (ms) | Retransmissions | Last delivery after the resume (s) |
|---|---|---|---|
| first version | 623, 623, 565 | 9,400-9,600 | 14, 14, 14 |
| failure hints ignored | 1,245, 901, 983 | 8,600-8,700 | 15, 9, 15 |
| a new message does not bring the probe forward | 975, 983, 827 | 9,200-9,300 | 14, 15, 14 |
| every attempt greedy | 647, 647, 639 | 11,900-12,600 | 25, 25, 19 |
| fixed 1 s timeout | 565, 573, 590 | 8,900-9,100 | 8, 8, 8 |
| **late samples limited** | 582, 590, 582 | not recorded | 9, 8, 8 |

The trace ends 8 s after the resume, so 8 is the best possible value of the last column.

Wrong guess: that the adaptive timeout decides the p99 here. A fixed second did as well, because detours and failure hints
repair most losses first. It even did better on the last column, which exposed a bug: receipts that were 12 s late drove the
estimator to its 4 s cap, so three timeouts took 12 s. Now only one late sample counts in each timeout interval. The adaptive
timeout stays because a fixed second cannot deliver a silently dropped message within 1 s, and fires for everything once the
round trip exceeds it. This workload does not show that gain.

## A lost window

A timeout resends at most 32 messages. A test lost 3,000 receipts at once, and 1,112 messages were still pending 10 s later,
because nothing was ever answered *after* them. Now a delivered retransmission marks every earlier unanswered attempt as lost,
as TCP's RACK does. A lost window of 2,000 is repaired after one timeout.

## Dead destinations

Probing every 4 s for 265 s is about 75 attempts for one message. With a tenth of the relays offline that is seven times the
real traffic. Simulation: 100 relays, 375 messages/s for 240 s (80,349 delivered), 10% offline; and 80 relays split evenly for 49 s, three seeds.

| Probing | Probes, offline run | Probes, partition | Last delivery after healing (s) |
|---|---|---|---|
| every 4 s | 221,776 | 129,000 | 10.9, 9.4, 8.4 |
| **backoff to 32 s, plus a budgeted sample every 4 s** | 100,619 | 87,000 | 8.8, 11.2, 10.5 |

The p99 of the offline run was the same (283 ms). A success earns 16 probes, so the sample spreads when many destinations return
together. The cost: if fewer than about one in 16 of a relay's many dead destinations return, their old messages can wait 32 s.
A new message to such a destination still probes at once.

## Admission

One limit on pending messages cannot work: dead recipients need it large and overload needs it small. So a message counts as
active until its conversation stalls. The active limit is a base plus two seconds of deliveries. With a base of 8,192, one pair
at 5,000 messages/s had 6% of its sends refused (real processes, on a machine that was itself badly overloaded); the simulator
refused none, with a p99 of 219 ms over 2 hops. The base is now 16,384.

Real processes, 6 relays on 3 cores of a busy machine, one run each:

| Offered (messages/s) | Delivered | Retransmissions | Refused | p50 |
|---|---|---|---|---|
| 20,000 | 19,953 | 0.02% | 0 | 25 ms |
| 70,000 | 36,122 | 4% | 4% | 5.9 s |

Goodput holds, but refusals were not prompt. Of the 5.9 s, 5.4 s passed before the message was saved: send streams stop reading
when their window is full, so the queue forms where this package cannot see it.

## A dropping relay on a busy pair's path

An independent check ran one transit relay in 32 that acknowledged and dropped. With a 60 s deadline, 43 to 470 of 155,000 messages between
live relays failed. Retries avoided that relay, but every first attempt took the shortest path again. Now a retry that is answered after a
timeout sets the path of first attempts for 10 s. A fast retransmission does not, or random loss would keep changing the path and reorder the pipeline.

**That is only a partial fix.** The same check on `0c2ee35`, one run each: no message failed with a relay that only drops, but the slowest took 49 s. With one that also
replies "queued", 138 of 157,000 failed. By the code, messages that were already attempted keep their own variations, and the shortest path is tried again every 10 s.
