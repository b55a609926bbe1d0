# Driving the state machines: wake-ups decide the cost

## Problem

The first end-to-end run (50 relay processes, 1,000 messages/s, 9.5 packets and 4.1 syncs a message)
cost 5,174 µs of relay CPU a message. The first guess was a busy loop. There was none: a system-wide
profile put 35% of the samples in `finish_task_switch` and in the unlock that follows a wake-up, and
no user function above 0.5%. On these virtual machines, waking a sleeping thread costs 100 to 250 µs,
and a message wakes about 20 relays' threads at least. The Go runtime adds its own:

- With a spare processor, making a goroutine runnable wakes another thread to look for work.
- An ordinary system call in an idle process wakes the monitor thread, which then polls.
- A runtime timer wakes the monitor thread too, and moving a timer later leaves the early wake-up in place.

## Design

One mutex guards the node. The goroutine that has input runs the state machines itself. An event-loop
goroutine fed by channels was not built: the starting measurements of building blocks already showed
a channel hand-off adding 25 to 70% to a wake-up.

## The quiet relay

Real processes, 50 relays and the load generator on 8 cores of a machine that other jobs shared,
1,000 messages/s for 5 s, three alternating runs. Each row adds to the one above.

| Change | µs a message | Own gain (medians) |
|---|---|---|
| Raw `recvmmsg` and `sendmmsg`, everything else standard | 3,808, 4,176, 4,026 | |
| `GOMAXPROCS` starts at 1 and follows the load | 3,606, 3,594, 3,554 | 11% |
| Raw reads and writes on API connections | 3,274, 3,466, 3,532 | 4% |
| `timerfd` in the poller instead of a runtime timer | 3,138, 3,134, 3,438 | 9% |

These gains were smaller than expected, because every sync still blocked a thread and so woke the
monitor anyway. The journal entry on durable writes covers that part.

## The busy relay

A single-threaded server batches by itself only near saturation. At 20,000 messages/s on 4 relays it
did 0.3 syncs a message. The driver now counts inputs, and above 2 per interval it advances the node
once an interval. With one processor it also sleeps in `ppoll` on the timer alone, because a thread
in `epoll_wait` is woken by every datagram even if no goroutine is waiting for it.

Real processes on two idle 8-core machines, one 6 s run on each, 400-byte bodies:

| Interval | µs a message | p50, ms | p99, ms | Syncs a message |
|---|---|---|---|---|
| none | 212, 212 | 5, 7 | 104, 148 | 0.36, 0.27 |
| 1 ms | 192, 176 | 7, 10 | 21, 39 | 0.25, 0.18 |
| 2 ms | 130, 145 | 10, 11 | 28, 35 | 0.16, 0.15 |
| **4 ms** | 80, 75 | 17, 17 | 32, 28 | 0.08, 0.09 |
| 8 ms | 73, 81 | 32, 32 | 59, 52 | 0.05, 0.05 |

4 ms takes nearly all of the gain. It costs a busy relay about 11 ms of median latency, and a quiet
one nothing. The unbatched run came first on both machines, so its p99 includes their first touch of
memory and disk blocks; it should not be read as a latency gain from batching.
`limits.process.batch_interval` set to `0s` gives the lowest median.
