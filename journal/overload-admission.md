# Admission in lasting overload

## Problem

[The redesign](admission-rule.md) deleted four modifiers of the admission rule, and their four tests. It had measured them only in the simulator, where a key agreement
and a refusal cost nothing. On real processes `ThreeTimes -full` then failed, with 16 to 47% of the capacity in its six windows.

The figures below are from 32 real relays on one core, at 24,000 sends a second for 16 or 20 s. Variants ran side by side on a host whose cores vary by a factor of 2, so
compare within a column. The trials are in `fd87cc3` (tag `trial-overload-admission`).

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

## What is still worse than version 0.1

Side by side, version 0.1 delivered 4,300 to 10,800 messages a second in every run, and this one 600 to 6,700. The slower the core, the more often it collapses: some
relays' commits time out, and their replicas become unreachable. None of these helped:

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
commit after 0.1. So the cause is probably among those commits, which removed the commit delays and huge pages. The profile has no single excess. The send stream, mostly
refusals, takes about a third of the samples against a fifth.

`ThreeTimes -full` now passes in two of three runs. The third had 14% and 39% of its capacity in the first two windows, and recovered by itself. The next thing to try is
the lower limit for new pairs before the first refusal, if the relay's own commits are slow.
