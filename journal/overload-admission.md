# Admission in lasting overload

## Problem

[The redesign](admission-rule.md) deleted four modifiers of the admission rule, and their four tests. It had measured them only in the simulator, where a key agreement
and a refusal cost nothing. On real processes `ThreeTimes -full` then failed, with 16 to 47% of the capacity in its six windows.

The figures below are from 32 real relays on one core, at 24,000 sends a second for 16 or 20 s. Variants ran side by side on a host whose cores vary by a factor of 2, so
compare within a column. Each variant was a temporary switch in the admission rule, and none of that code was kept.

| Variant | Deliveries a second, three runs | Median time to save, s |
|---|---|---|
| The redesigned rule | 1,870; 2,951; 3,254 | 2.2; 6.0; 1.3 |
| New pairs are refused from two seconds of work | 1,884; 3,360; 4,609 | 7.4; 1.1; 1.0 |
| A commit of 200 ms ends a burst | 2,304; 2,608; 3,617 | 1.9; 1.5; 1.2 |
| A backlogged log ends a burst | 2,552; 3,058; 3,553 | 1.9; 1.7; 1.3 |
| New pairs, and the backlogged log | 2,472; 4,115; 5,100 | 2.3; 1.0; 1.0 |
| New pairs, and the commit | 3,241; 4,666; 5,564 | 1.4; 0.9; 1.0 |
| **Those, and congestion halves the limits** | 2,644; 3,849; 5,369 | 0.6; 0.5; 0.6 |
| Those, and congestion limits waiting messages | 2,470; 3,393; 5,271 | 0.6; 0.5; 0.6 |

Without an end to the burst, the first second admitted 19,000 messages, five seconds of work.

The lower limit for new pairs first applied always. That refused sends when the round trip stepped up. It and the halving now apply only for a second after a refusal, so
the first refusal comes no earlier than before, except behind a slow commit.

## The four tests

| Test of version 0.1 | Now |
|---|---|
| `LastingOverloadHalves…`, `OverloadRefusesNewPairs…` | The same assertions. Their setup drains a quarter of the queue, because the first refusal now comes at three seconds of work for every pair. |
| `StalledQueueOfOneRecipient…` | The refusal comes from the limit on memory, since a limit on waiting messages during congestion gained nothing (last row). The test found a defect: one offline recipient filled its sender's whole share, and messages to its other offline recipients were refused. |
| `BacklogForOfflineRecipient…` | The first half is unchanged. The refusal in the second half is for a recipient that is slow, and not one that is cut off. |

## Starvation is no pause

In a collapsed run, eight relays had saved 2,000 messages each and delivered none, while the others had saved 500. Their timers were 2 s late, which looks like a pause,
and each pause suspended the rule for 5 s. Pauses that follow each other no longer do. With no suspension at all, commit timeouts fell from between 5,000 and 30,000 to under
3,000. The fix itself did not separate from the noise: 1,206 to 1,890 deliveries a second against 765 to 1,377.

## A collapse that version 0.1 did not have

Side by side, version 0.1 delivered 4,300 to 10,800 messages a second in every run, and this one 600 to 6,700. The slower the core, the more often it collapsed: some
relays' commits timed out, and their replicas became unreachable. None of these helped:

| Trial | Deliveries a second |
|---|---|
| Refuse every send while commits take 1 s | 1,371 to 4,984 |
| Link windows of at least 256 datagrams | 1,079 to 1,599 |
| 128 calls of clients in a step instead of 1,024 | 1,358; 1,458 |
| A pause after each full step of clients, or after each with a refusal | 864 to 2,721 |
| `batch_interval` of 32 ms | 1,921; 3,947 |
| 4,000 inline key agreements a second, as in 0.1 | 591 to 1,451 |
| At most 150; 250 pending messages | 2,355 to 3,892; 1,230, 2,637 |

Version 0.1 with its adaptive batch interval turned off still had 5,791 and 8,998. With at most 120 pending messages, where neither prefers cached keys, the two were
level in the one run that had both: 2,641 and 2,593. But 0.1 drained the first 3,840 messages in about a second, and this version in three or four, as did the 21st
commit after 0.1.

### The cause

A relay that gets 1/32 of a core took itself for quiet. These are from one pair of 16 s runs, with the CPU profiles of all 32 relays merged:

| | 0.1 | Before the fix |
|---|---|---|
| Messages delivered | 87,691 | 23,654 |
| Retransmissions; probes of recipients | 3,250; 1,175 | 5,710; 3,585 |
| Commit timeouts; replica recruitments | 0; 10 | 7,127; 37 |
| Syncs of its own log for 100 saved messages | 3.6 | 11.6 |
| Advances of the node | Mostly in batches | 77% of their CPU time after single inputs |
| Background marking and assists of the collector | Each under 3% of the samples | 8% and 8% |

Retransmissions, probes and recruitments are too few to fill the core. They follow from three other things:

1. **It left batching.** The batcher needed three inputs for every 7 ms of elapsed time, and a starved relay has fewer, although each of its late batches is full.
   `0f2c418` had removed the hysteresis that covered this. Now a late batch counts as one interval, which needs no constant.
2. **It kept the collector's quiet setting.** `GOGC` rose from 15 only after a whole second of batching or of a tenth of a core. Now two consecutive samples of batching
   suffice. One would be as in 0.1, but a round of keepalives may fill one.
3. **Its stream reader decoded up to 4 MiB ahead of the shard.** On one processor that overlaps nothing. It was the largest source of growing slices, and let 8,000 to 10,400
   messages in during the first second instead of 7,300. Now the reader of a single shard on one processor waits for its previous batch.

| Variant, in deliveries a second over 16 s | Runs | Runs with sends refused as `unavailable` or `not_ready` |
|---|---|---|
| Before the fix | 608; 889; 901 | 3 |
| Without the first change | 2,366; 3,322; 3,485 | 0 |
| Without the second | 2,272; 3,006; 3,761 | 0 |
| Without the third | 2,583; 3,489; 5,800 | 2 |
| All three | 2,503; 3,829; 4,316 | 0 |
| Version 0.1 | 4,236; 5,390; 6,008 | 0 |

In these trials one sample of batching raised `GOGC`, and the reader sized its buffer in advance. The changes overlap, and the cores' noise hides what each adds to the other
two. Alone, in other runs, a batcher that stayed active had 4,143, the waiting reader 2,795, and a fixed `GOGC` of 100 had 3,412 and 4,743.

No gain was measurable from sizing the reader's buffer in advance, from the lower limit for new pairs before the first refusal behind a slow commit, or from running every key
agreement inline. A reader that yields the processor instead of waiting had 3,401 and 3,423, against 5,175 and 6,284.

## What is still worse than version 0.1

The final code, side by side with the others in two rounds:

| | Runs | Deliveries a second over 16 s | Of sends in the last 8 s | Runs with `unavailable` or `not_ready` |
|---|---|---|---|---|
| Before the fix | 5 | 1,850 to 3,162 | 2,654 to 4,975 | 4 |
| Now | 6 | 3,765 to 7,102 | 4,337 to 9,720 | 0 |
| Version 0.1 | 5 | 4,555 to 8,996 | 5,664 to 10,715 | 0 |

The collapse is gone, but the start is slower. The first second admits 7,300 messages against 5,700, all of new pairs, and hardly any are admitted for the next two to four
seconds, against one. Why they drain more slowly is not known. With `GOGC` at 400 that gap was one second in two runs and longer in a third.

**`ThreeTimes -full` still fails in most runs**, now only in its first window. These ran eight at a time, each with one core for the relays and one for the load generator:

| | Passed | Capacity | Share of it in the first 10 s | In the worst later 10 s |
|---|---|---|---|---|
| Before the fix | 1 of 4 | 3,208 to 7,116 | 32 to 115% | 50% |
| Now | 3 of 13 | 3,703 to 10,068 | 25 to 63% | 61% |
| Version 0.1, with its own test | 2 of 2 | 6,735; 6,946 | 54%; 84% | 87% |

The fix made no measurable difference to that window. Three earlier runs without it, three at a time, had lower capacities of 3,415 to 4,773, and two passed. The offered
load rises with the measured capacity, and the cost of refusing it does too. The next thing to examine is an execution trace of one relay in the second and third seconds.
