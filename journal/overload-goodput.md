# Goodput at three times the capacity

## Problem

`ThreeTimes -full` needs half of the capacity in every 10 s. Two runs of `0fa4a26` had 54% and 49.5% (a failure) in the first: 3,881 and 4,042 messages/s.
The aim was 80%. All figures are from 32 real relays on one core of a machine with a load average of 60 to 120, unless they say otherwise. Variants ran side by side on different cores.

## Where the first 10 s went

| Cost | Share of the core | Change |
|---|---|---|
| Key agreements, because every pair is new | 21 to 32% | New pairs are refused first. |
| Moving the heap into huge pages | 12% | It waits while links are congested. |
| Writing results, most of them refusals by reflection | 3.1% | A direct encoder. A prototype with the faster JSON library took 1.2%. |
| Reading, decoding and submitting lines | 15% | None |

Admission also oscillated. It took 10,600 to 18,200 messages in the first second, about 300 in the next, and then kept 1.5 to 2.5 s queued.

## Options

Goodput at 24,000 sends/s, one run each. These prototypes had a fixed limit on pending messages, and no huge pages.

| Limit | First 10 s | Next 10 s |
|---|---|---|
| Unchanged admission | 5,068 | 6,525 |
| 64; 128; 256 | 4,357; 4,934; 5,469 | 5,220; 6,086; 6,820 |
| 256, with idle senders exempt, as below | 5,350 | 8,289 |
| 256, but 192 without an open conversation | 5,975 | 9,974 |
| **256, but 192 without a cached key** | 7,793 | 11,165 |

I expected a shorter queue to be the remedy. It gains little, and too short a queue loses the batching. Choosing the cheap messages gains 45%.
The price is that a busy sender reaches new recipients one at a time while the overload lasts. A sender with no active message is not refused by this limit.

Two rules then shortened the queue without making a stall cause refusals:

| Rule | Load | First 10 s without it | With it |
|---|---|---|---|
| The limits halve while refusals and congestion last | 24,000/s | 8,313; p50 1.5 s | 10,057, 9,103; p50 0.9 s |
| A third instead of half (dropped) | 24,000/s | | 8,929 |
| A burst ends once a commit has taken 200 ms | 40,000/s | 7,921, 7,436 | 9,104, 8,080 |
| It ends at congestion level 0.5 instead (dropped) | 40,000/s | | 9,272, 9,978; later 4,631, 7,397, 8,551 |

The congestion level sometimes rose too late, and let 18,000 messages in. The commit's wait let about 9,000 in, in all four runs.

## Receipts in bursts

The halving broke `TestRetriesDoNotExceedTheCapacityOfASlowNetwork`. The limit used to be frozen while the queue stood, but a burst of receipts could make the queue
look short, and then the inflated limit was frozen. Now the throughput is discounted by the receipt time r, which needs no state. Unit model, 100 requests/s, 8 seeds:

| Divisor | Goodput with 20 recipients | Queue with 20; with 3, s |
|---|---|---|
| `0fa4a26`: frozen | 80 to 84% | 3.6 to 6.9; 6.0 to 6.9 |
| Frozen, with the new rules | 73 to 87% | 3.4 to 9.2; 12 |
| r (dropped: refusals after a step in latency) | 89 to 95% | 2.5 to 3.8; 2.7 to 3.7 |
| r / 2 | 83 to 87% | 4.1 to 5.7; 3.2 to 5.8 |
| **r² / 3** | 89 to 96% | 2.6 to 4.4; 4.0 to 4.2 |

## Result

The test is unchanged, and **the aim is missed**: the first 10 s had 91%, 76% and 59%, and 69%, 56% and 58% before the last change above. Their goodput
nearly doubled, to 7,200 to 7,900 messages/s. But the test's capacity is the highest goodput of a ramp that ends in overload, with warm keys, so refusing new pairs
raises it too: from 7,200 to 8,200 to as much as 14,600. The offered load rises with it. Without the rule on commits, that made two of three runs fail, at 31% and 35%.

Refusing new pairs only in heavy overload would keep the measured capacity low and so meet the aim. It would also refuse more sends, and was not built.
