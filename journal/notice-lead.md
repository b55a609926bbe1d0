# Notices in time on a starved relay

This lead [has been removed](notices-without-a-leader.md#a-starved-relay).

**Problem.** At full size, 176 notices came after 310 to 320 s, from relays whose steps took up to 33 s ([the search for the cause](late-notices-under-saturation.md)).
A message expires after 265 s, which left 35 s.

| Option | Result |
|---|---|
| A larger fixed margin | Rejected. The runs below need over two minutes, so every relay would fail messages after an outage of little more than two. |
| **A lead in proportion to the relay's own lag** | Built. Expiries have their own heap, so a change of the lead moves all of them at no cost, and they run first in each step. |
| Take the largest lag as it is | Rejected. A pause looks the same, and a relay that resumes after 200 s would fail every waiting message. So one sample only doubles the lag. |

## Measurements

Real processes: 12 relays, 1,000 messages/s for 340 s, half to one account and a tenth to accounts without a relay, default timeouts. From 50 s to 370 s the hot
account's relay was starved. Each value is the count of notices later than 300 s in one run, on a machine that other work also overloaded.

| Build | Niceness 19 beside 10 busy loops, 0.3% of a core | Stopped for 1 s, running for 3 ms | Stopped for 3 s, running for 3 ms |
|---|---|---|---|
| e434dfb | 428 (the first at 340 s) | 434 | 469 |
| A lead of 8 times the lag (045b19f) | | 83 | 487 |
| 32 times | 288 (the first at 310 s) | 0, 0 | 0, 333, 155, 160 |
| and two long stalls in a row count in full (not kept) | 0 | | |
| 32 times, and large batches after a slow turn | **0, 2, 0**; with the stalls rule, 0 | | 476, 0 |

Beside 3 busy loops, at 0.9% of a core, neither e434dfb nor the third build gave a late notice.

## What was wrong in the first guess

The factor 8 came from counting four turns of the mutex for a notice. Instrumentation showed that expiry was never the problem once it had a lead: the notices were visible
two minutes early, and the stream did not read them. It got a turn every 10 to 50 s, far less often than the timers ran, and took 256 events in each. In one pair of runs it had read
about 770 of 2,900 notices by 270 s, against all 3,200 with batches of 2,048. So a stream of at least 8 accounts now takes large batches after a turn of over 500 ms.
A stream of one account does not, because thousands of phones would then multiply their buffers on a machine that is already in trouble.

The second wrong guess was that doubling takes too many steps. In the instrumented runs the lead was full after about 100 s of starvation either way, so that rule was dropped.

## What remains

At 0.3% of a core the margin is used up, and at 0.1% the relay has 300 ms of CPU in five minutes, mostly spent on datagrams. No lead helps either if starvation begins just before a deadline.
For its clients such a relay is down, and the passed deadline is the notice.
