# Handshakes on workers

## Problem

A handshake costs each end 0.26 ms. When a large relay resumes, thousands of peers dial it, and a burst of 125 held its node for 33 ms.

## First design (3d73eaa): it caused a livelock

Key agreements became steps in one queue. Up to two run inline, so a quiet relay pays no hand-off. Longer queues went to two workers, 32 steps at a time.

On real machines, the largest of 1,000 relays then never recovered from a 30 s pause. After 90 s it had 200 to 300 of 1,018 peers on each shard,
had opened no link in 10 s, and had abandoned 32,957 of 36,132 handshakes, while key agreements took under 3% of its CPU time.

Its steps lasted 0.5 to 2 s, and a worker's result is taken only between steps. So two workers finished 64 steps a second, the queue was longer than the
6 s timeout, and every step that was computed belonged to a handshake that had been abandoned. I had chosen 32 for the latency of the first response, and
had tested only with a driver that takes each result at once.

## Fix

A test now drives a transport in steps of a given length, with 1,000 simulated peers that dial whenever they have no link.

| Steps | 32 at a time | The whole queue, divided among the idle workers |
|---|---|---|
| 300 ms | 0 links after 8 s | 1,000 after 3 s |
| 2.5 s | 0 after 60 s | 1,000 after 18 s |

The last column includes two smaller changes, which were not measured apart. A dialler waits 18 s instead of 6 for a responder that has sent a cookie.
And timers that are 2 s late again and again no longer count as a pause, after which a relay ignores new peers for 350 ms.

Any fixed batch for each completion caps throughput at the batch divided by the step's duration, which is lowest exactly when the queue is longest.

## Not built

Keeping a session's keys through a pause would save the handshakes altogether. Both ends have by then rerouted and dropped their unacknowledged
frames, so it needs a protocol that resets both streams.
