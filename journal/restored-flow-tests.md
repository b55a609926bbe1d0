# Restoring the tests that the new flow control had weakened

## Problem

[The redesign](flow-control.md) changed seven unit tests and one acceptance test. A review ran each in its first form: one passed, and the others failed.

## Unit tests

| Test | First form on the new design | Change of the system | The test now |
|---|---|---|---|
| `CongestionSlowsTheBacklog…` | 600 requests; limit 150 | During congestion, the least window sends at most every 200 ms. | original |
| `BacklogStopsGrowingOnceItQueues` | 20 messages; at least 40 | A destination's window grows to 4 KiB despite slower answers. Growth to 8 KiB gave 114, above the limit of 100. | original |
| `StandingQueuesOfSeveralRecipients…` | no refusal | Congestion ends a burst at once, as at `2d12b00`. | original, beside the retimed one |
| `QueueLimitGrows…` | passed | none | original, beside the retimed one |
| `NewMessagePrecedesTheBacklog…` | the backlog's first came a round trip late | A hint releases a new message and one other probe. | original limit |
| `LostWindowIsResent…` | 820 of 2,000 in 700 ms | A message gives three urgent requests instead of two. The credit had run out in the middle of the repair. | original size and limit |
| `SendsOfALongPause…` | no refusal | as for the standing queues | original numbers |

The last three differ from their originals in one point each:

- `NewMessagePrecedes…` expects the new message first, as its name says. The original expected the backlog's first before it.
- `LostWindow…` loses every request before the first timeout. The original lost the first 2,000, which was one window then. That is now over two windows, and so needs more than one timeout.
- `SendsOfALongPause…` stalls the recipient's log instead of cutting the sender off. Messages for an unreachable recipient now wait, and by design cause no refusal.

`TestRelayWindowFollowsCongestion…` expected one request in every 100 ms of congestion, and now expects one in 200 ms.

## The drain after overload

`TestOverloadIsRefusedAndKeepsTheGoodput` again requires 600 deliveries a second up to the last delivery. The suspected cause was the collapse of the replica link's window.
Counters showed two larger ones. The machines were busy for 34 of 40 s, with 11 datagrams for each message, because a full window asked for an acknowledgement of every
datagram. And after the logs had drained, the relay's window was at one request: the congestion signal lags, while round trips get shorter.

Simulated, four seeds, each row sorted by the number of messages:

| Change | Deliveries a second | Last delivery, s after the load |
|---|---|---|
| None | 534, 587, 603, 650 | 8, 6, 7, 5 |
| A least link window of 16 datagrams | 576, 507, 462, 617 | 6, 14, 18, 8 |
| No reduction of a link's window for delay | 616, 518, 631, 651 | 6, 14, 9, 8 |
| Refusal after 0.5 s in the log queue | 540, 504, 508, 603 | 8, 12, 12, 7 |
| A standing queue from 2 s of work | 547, 564, 606, 638 | 6, 6, 7, 6 |
| Bursts admitted during congestion | 548, 514, 460, 615 | 12, 16, 22, 11 |
| A least relay window of 32 KiB | 548, 559, 624, 620 | 8, 9, 6, 7 |
| No immediate acknowledgement of a full window during congestion | 597, 670, 626, 740 | 12, 8, 12, 8 |
| That, and messages from the log queue are urgent | 695, 532, 730, 669 | 5, 17, 6, 10 |
| **That, and the relay's window holds while congestion falls** | 683, 653, 665, 780 | 7, 9, 10, 6 |

Holding the window gained nothing by itself: 505 to 610 in six seeds. The seeds differ by more than most changes do. The drain is still longer than the 2 to 4 s
before the transport's delay-based window. A least relay window of 32 KiB, without any immediate acknowledgement, gave 708 to 769 and 4 to 7 s, but would let a backlog ignore congestion.

## Three tests that failed once

| Test | Cause | Fix |
|---|---|---|
| `NoAccountTakesMoreThanItsShareOfTheLog` | Parallel subtests wrote the recipient of one shared submission. It failed in 1 of 12 runs. | Each send has its own. |
| `InboxFollowsBehindDefaultProxies` | Under load, Caddy sometimes closes its connection to the relay just after the response starts. The follower reconnected and lost nothing, but printed "Not connected". | The first clean end of a stream is not reported; a failed reconnection is. |
| `ConsoleNeitherLosesNorMisdirectsText` | Presumably this, which 60 reloads showed in two runs: the test evaluated an expression while the page reloaded, and Chromium aborted it. | It waits for the load event. |

## Two special cases removed

The relay's window no longer holds while congestion falls. Five simulated seeds delivered 638 to 720 messages a second with that rule, and 643 to 700 without, with a mean of 681 for both.

Answers to urgent requests used to grow the window without limit, which undid the queue reports of a stalled relay, so a timer suspended that growth after each report. They now grow it only to the urgent
bytes in flight, and the timer is gone. No growth at all failed `TestLossInAPipeline…`, whose flow runs out of urgent credit during the repair.

`TestBurstOnASlowUplink…` had a p99 of 0.4 to 1.4 s in five seeds of each direction, with and without those rules. The limit is 2 s.
