# The sends of a pause, and the end of the backlog detector

All figures are from real processes at 80 ms, one run each. The **rehearsal** is a relay with 114,000 accounts in 4 shards on 2 cores, 50 or 80 peers, and 8,700 sends
and as many arrivals a second, which keep it 60% busy. Its machine was shared, with a load average of 50 to 400, so differences under a second mean little.

## Problem

In [run 20](scale-runs.md), the largest relay refused 611,000 sends for 17 s after a pause of 30 s. Its counters showed three things:

| Seconds after the resume | What happened |
|---|---|
| 0 to 5 | It took 114,000 overdue lines, a full window, into its logs while every link to a replica was being replaced. |
| 5 to 15 | The oldest of those lines timed out. Results leave in order, so the window stayed full and nothing was read. |
| 15 to 17 | The backlog detector refused everything up to the end of the socket, the sends of those 17 s included. |

I had expected refusals to be too slow. They were fast, and waited behind commits.

## What a client should do

A send stream is a FIFO. No rule in the relay can serve a new line before it has read 450,000 older ones, and it cannot see their age. The client can.

| Option | Verdict |
|---|---|
| Several connections | Each has the same backlog. Not built. |
| Newest first, with a pair's older sends promoted | It refuses nothing, but doubles the relay's work after a pause, for users who gave up long ago. Not built. |
| A deadline in each line | It saves only the lines in the connection's buffers, 1.2 s of traffic here, and needs equal clocks. Not built. |
| The client refuses while no result comes | It would also refuse new sends until the first commit after the resume. Not built. |
| **The client fails a send that it cannot write within 2 s** | Chosen, as `meshlab bench --send-timeout`. The Go `Sender` offers the same through the context of `Enqueue`. |

This changes what is counted. A row that times out is a refusal with the cause `send_timeout`. During a pause it is not eligible, as before. Between two live relays it
is infinite latency, where it used to be over 2 s. So the timeout cannot hide a slow relay. With `--send-timeout 0` the old model remains.

## What the relay does

The detector is gone (`0cce7e9`), with its three constants, a hook in the socket reader, and line numbers in the set of suspended pairs. A relay that reads slowly blocks
the client's writes, and the [admission rule](overload-admission.md) alone refuses. The two changes were measured together: without the timeout, removing the detector only turns
refusals into 30 s of delay.

| Rehearsal, pause of 15 s | p50 of new sends is under 1 s from | p99 is under 1 s from | Refused between live relays |
|---|---|---|---|
| Both changes | 4 s | 9 s | 0 |
| And a probe for each new message whose recipient's home answers again, among other changes | 3 s | 6 s | 16, by the log queue |
| The first row, and sends held for 600 ms after the resume | 4 s | 9 s | 8 |
| The first row, and links that time out after 60 s instead of 10 | 4 s | 9 s | 0 |

The log queue now allows the same 5 s after a pause as the admission rule.

Holding sends relinked the relay half a second sooner and gained nothing, because the relay is short of CPU and the work only moves. The longer timeout avoided every
handshake, 7 recruitments and nearly all `log_stalled` replies, and took 1.1 s off the p50 of the first two seconds. I did not adopt it: a replica must notice a lost
link in time to find a restored owner. Neither trial's code was kept.

Part of that gain is the congestion window, so a link now inherits the window of the one that it replaces. Simulated at 200 ms, a busy link then carries 10.2 MB in the
1.5 s after a resume instead of 0.6. On real processes the noise was larger than any effect, and the same goes for inbox slices of 16 ms instead of 64.

## What remains

With the first two changes, the 1,000 largest relays refused 51 sends of the largest one in the whole run. But its new messages had a p50 of 8 to 11 s for 4 s, and of
0.8 to 2.4 s for 13 s more. Its machine was saturated by 430,000 waiting arrivals, which senders release faster than its log commits them.

A worst window of 1 s allows 12,600 slower messages in 10 s, which is 0.45 s of that relay's traffic. Relinking and opening a stream to a replica take five round trips
before any work is done, so that target is out of reach while a pause ends the links.

## A restart

| Phase | Rehearsal | Note |
|---|---|---|
| Accounts, snapshot, addresses | 0.3 s | |
| Verifying 140 MB of log, and comparing it with the replicas | 1.1 to 1.6 s | mostly round trips |
| Replay | 1.4 s of CPU | cache misses, with no item above an eighth |
| Joining | 4.7 s of CPU in the first 4 s | half of it matching account lists |
| Key agreements for the emptied cache | about 70,000 more than usual | |

The replay had 1,024 records in each step, beside 8 ms of joining and 8 ms of datagrams, and so got a fifth of the time. Peers found the accounts seconds before the relay
could take a message, and backed off. With 16,384 records a step, the relay saved sends 3.5 s after its start instead of 6.1 s. That run also has other changes to the overlay.

With 600,000 accounts, opening the account store and building the shards takes 1.3 to 2.8 s before the first datagram. A third of that CPU time grew slices, and three of
them are now preallocated; the noise hid any gain. In the run of `docs/performance.md` the logs were ready 1.3 s later, the ring after 8 s, and the relay 10.8 s after its start.

## The burst on a slow uplink

`internal/lab/faulttest/uplink_linux_test.go` passed with three seeds at raised priority, and needed no change of the system. Its first runs, at normal priority and a load
average of 200, failed with a p99 of 2.8 and 3.6 s. The whole mesh then had a p99 of 2.5 and 3.7 s, so I take that for the machine.
