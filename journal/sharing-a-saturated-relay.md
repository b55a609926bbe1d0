# Sharing a saturated relay

Figures are from real processes unless they say otherwise. Those marked *shared* are single runs on reserved cores of a host with a load average of 70 to 200,
whose cores varied by a factor of two. Differences under a third mean little there.

## Problem

| Symptom | Measured |
|---|---|
| A saturated relay kept accepting sends while its readers starved. | A prompt stream got 8% of 71,000 events a second. |
| The return of a recipient's relay caused 429 in other conversations. | 69 of 398 sends to a healthy relay, from 2.6 to 8.4 s after the return |
| After the largest relay's pause of 30 s, new messages waited behind the whole backlog. | p99 of 11.4 s in the worst 10 s |

I expected one cause, a missing priority. There were two, and the second mattered as much.

## Cause 1: turns of a fixed size

A saturated shard takes 20 to 40 turns a second. Each kind of work had a limit for one turn, chosen to bound a step to a millisecond or ten. On a saturated shard, each
limit is a rate, and those of the work that *finishes* messages were the lowest:

| Work | In one turn | So at most |
|---|---|---|
| Sends | 1,024 | 30,000 a second |
| Datagrams | as long as they had waited, up to 64 ms | no limit |
| A stream's events | 256, and 2,048 with 1,024 subscriptions | 5,600 a second, measured |
| Transmissions, and conversations served | 256 | 7,000 a second |
| Loads of records that have left the log's tail | 64 | 2,500 a second |

Datagrams and key agreements already had the right rule, **a turn grows with its wait**. Now streams and transmissions have it too, and a job of loads takes half of a long
queue. That deleted the streams' two special cases, for many subscriptions and for a starved shard. I found the last two rows only by logging each slow message's first attempt:
it came 1 to 2.5 s after the commit, while no queue that I measured was long.

| A stream's turn (*shared*) | Share of the events that it read |
|---|---|
| 256 | 8% |
| In proportion to the wait for the mutex | 65, 99% |
| In proportion to the time since its last turn, since it also waits for a processor | 48, 57, 58, 68, 85, 85, 99, 100% |
| **That, and sends take turns of 128 while a prompt stream is left behind** | 88, 100, 100% |

The third row has two stable states. Once a stream is 500 ms behind, its events come from the disk, a turn ends after 64 loads, and it stays behind. Every run with a trace
passed at first, because printing changed the timing. A larger limit on loads was not built: all accounts want the same few blocks, so it would add nothing. Nor was a pause of the sends'
queue, which needs a timer and lets a stuck client slow the relay. A client counts as prompt only if it took the last batch faster than the shard granted the next turn.

## Cause 2: the backlog shares every queue

In the pause workload (330,000 accounts, a relay with 30% of them on 2 cores, 6,300 messages a second, 80 ms), 64,000 messages of 19,000 pairs wait for that relay. 70% of the new
arrivals belong to such a pair, and the 99th percentile has 30 messages ahead of it. The first second's new messages need 15,500 of the backlog. The rest can wait.

| Option | Result |
|---|---|
| A delay signal for the senders' windows | Tried twice before, with no gain. Thousands of senders with a window of one request still exceed the capacity. |
| A second queue at the recipient, from which a new message promotes its pair | Not built. Held requests time out at their senders, so it needs the report below as well, and memory. |
| Make a pair's whole backlog urgent | Not built. With 4,000 busy pairs that releases 150,000 messages in half a second, with no window at all. |
| **The sender marks what nobody waits for, and a congested recipient refuses that unopened** | Chosen. The recipient has no state but two numbers. The sender sends the awaited backlog first, in a window of 2 MiB. |

The signal, package `load`, is the longest of three queues. For the log it is the wait *above the fastest recent commit*. A fixed 200 ms would call a relay with a distant replica
congested for good, and the existing `IsBacklogged` starts at 64 KiB on an idle relay, which would refuse the start of every backlog. Tentative forwarding stops on the same signal.

| Pause (*shared*), cumulatively | p99 of the worst 10 s | Backlog p99 |
|---|---|---|
| Before | 11.4 s | 10.9 s |
| Deferral and awaited backlogs | 5.9 s in the first second; one run had refusals while relinking | 6.5 s |
| With dormant links and `--accept-within 2s`, on a slower host | 8.2 s | 9.0 s |
| Transmissions in growing turns, with one link for each process and tentative forwarding | 3.3, 4.5 s | 4.0, 5.5 s |
| Loads in growing jobs | 4.8 s; the relay's own sends 2.7 s instead of 4.5 | 7.0 s |
| The resumed relay keeps its links' windows, and its log does not count as stalled | 2.2 s; 1.5 s in the next second | 4.2 s |

Before the last row, the first commit came 1.4 s after the resume: 0.7 s to reopen the replica's stream, and then a slow start with 3 MB waiting. The arrivals' tail had one more cause.
Answers from before the pause made the log look stalled, so new messages were refused as busy, and their senders waited 4 to 10 s. A pause now restarts that clock.

**The target of 1.5 s is missed** on that host. The first second's sends are saved after 0.8 to 1.2 s, behind 2 s of sends that `--accept-within` still permits, and an awaited backlog then needs a probe's round trip first. Opening a destination
without a probe when its home answers is the next step; by the medians it is worth 0.4 s.

### What failed

The first version deferred every scheduled request, and shrank the sender's window on its own log's delay. In lasting overload most requests are scheduled, because they come from the log
queue. `dense` at 80,000 a second then made 124,000 retransmissions instead of 109, and delivered 26,400 a second instead of 32,500. An active message is work in progress, so only waiting
ones are deferrable now, and `dense` delivers 35,600 a second there, against 34,300 before any of this.

A probe that failed after a deferral waited as long as the outage's age implied, up to 25 s, although the relay was known to be back. The backlog's last message took 12 to 26 s in the runs above. Such a probe is now repeated
after 250 ms, once for each deferral. I found that by reading, and have not measured its effect.

## The 429 after a return

A new message behind a stalled one counted as active, and its queue was judged by the deliveries of the outage, which were almost none. It now counts as waiting. It does not pass that on,
or a busy pair would escape admission for good after one stall. The reproduction then had no 429 after the return. Counting those messages apart from the relay's queue alone was not run: they would
still fill `active_messages` within two seconds.
