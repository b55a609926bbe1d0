# One slow recipient is not overload

## Problem

In the [second check](second-check.md), a hot recipient paused for 18 s, returned to 59,000 messages and was killed. About 500 sends
in its senders' other conversations got 429.

Admission refuses a sender that has an active message once the relay has about three seconds of deliveries active. A message counts as
active until its conversation has timed out twice, which takes 6 s while a backlog drains, and so does a new message behind that backlog.
At 100 messages a second from each relay, the hot recipient alone passed the limit, and every sender had an active message: one for it.

## Options

| Option | Result |
|---|---|
| Count new messages as waiting while a backlog drains | Not built. A recipient that is slow without timing out would still fill the queue. |
| Count at most a few messages for each destination | Not built. A relay with 20 busy destinations would admit 20 times the queue. |
| Refuse by the destination's count only | Not built. In real overload most destinations have no active message, so little would be refused. |
| **Judge the largest destination by the whole queue, and the others by the queue without it** | Chosen (`a522b86`). Finding the largest costs two comparisons a message. In real overload the queue grows by that destination's share, and at most doubles. |

The same exclusion applies to the limit on stalled messages and to a sender's share of `active_messages`. Since `a85a6c2` the largest
destination's spurious retries are not congestion either. Charging them at most every 200 ms for each destination was tried first. It lowered
the goodput of a slow simulated network from 85% to 73%, and failed that test.

Two recipients that were hot and slow at once could still cause refusals in other conversations, until [every destination was judged](#every-destinations-queue).

## Results

Real processes on 6 cores of a busy machine, one run each. Refusals in other conversations:

| | Before | After |
|---|---|---|
| The second check's client, 32 relays | 148 | 0 |
| `TestHotRecipientPausesAndReturnsToABacklog`, 12 relays | 44 | 0 |

`ThreeTimes -full` is marginal in its first 10 s on a busy machine. `1e01e7e` failed there with 32% of capacity, against a limit of 50%.
Three runs with these changes had 54%, 43% (a failure) and, when the machine was quieter, 58%. In the failed one, the first three seconds delivered almost nothing.

## A relay's own pause

A hub that resumes after 20 s reads its clients' sends of that time at once, and needs a second or two to relink. On real processes it
refused 50 to 170 of the next sends. A longer tolerance for every burst would admit more in real overload, whose first seconds are already
the worst. So the tolerance is 5 s only after the node has not run for 5 s. The fixed limits still apply.

## Every destination's queue

Since `f7a2e6c` a message counts in the relay's shared queue only if its destination had under half a second of work pending. That replaced the
search for the largest destination and the second detector. A recipient with more is judged by all active messages, so a few busy ones cannot
multiply the queue. Three that stall at the same instant leave room for the others, and more do once their first messages are delivered.

## Refusals in the skewed partition run

The run of 400 relays in `docs/performance.md` refused 63 to 97 sends between connected relays, and I expected admission to be the cause.
In a history of `0fa4a26` with 48, only 11 were its own:

| Cause | Before | After, three runs |
|---|---|---|
| 429 on the large cut-off relay, 2 to 3 s after the healing | 11 | 0, 0, 0 |
| 503 on cut-off relays that could not commit | 37 | 36, 64, 55 |

The large relay's limit followed its deliveries, which the partition had cut to about a quarter of its sends, and then the merge stalled it.
The limit now also grows with the hosted accounts. Counting the messages that begin to wait as throughput was not built: in overload it would raise the limit.

The 503s came from 8 relays, as expected if each of about 90 reaches none of its ten named peers with a chance of 0.775^10 = 7.8%. That is the price of
[confirmed failovers](confirmed-failovers.md), and admission cannot remove it.
