# Removing the driver's tuning, and three faults of its clock and generator

## Problem

The batch interval read timer lateness, the commit pause and a router's hot-recipient flag, and the commit pause read a write latency that included the
interval. Large commits had a path of their own, which waited in `io_getevents` under the mutex and restarted its timeout on every EINTR. A review measured nine
such mechanisms together at 4 to 7% of CPU on 4 busy relays, near the noise.

## What was removed (`0f2c418`)

The three variable terms of the interval, the large-commit path, `MADV_COLLAPSE` of a small relay's code and heap, and raw system calls on client sockets.
`PollEvents` now cannot wait at all. The other two waits in AIO and in the timer have no timeout to restart, or do not restart.

Real processes on a busy shared machine, `dense`, all builds running at the same time so that they share its noise, in µs a message:

| Build | Three runs |
|---|---|
| `2d12b00` | 46.5, 52.3, 50.7 |
| `0f2c418`: these removals, and those of commit delays and prefetching in delivery | 53.6, 57.1, 56.0 |
| An hour of other work later (`1deaac0`) | 71.9, 73.2, 73.2 |
| That, with the huge pages put back | 74.0, 74.4, 73.7 |

So the removals cost about 11% here, more than the review's estimate; syncs per message went from 0.026 to 0.043. Huge pages are not the reason. The later
rise has no single cause in a profile: 1.5 µs for the log's keyed hash, 1.5 for growing the stacks of new goroutines, and under 0.5 in each of many new checks.
Profile-guided optimization gained nothing (74.6, 75.0, 84.3 against 70.0, 69.8, 85.4), and was not kept.

## A clock that counts a suspend

Go's monotonic clock stops while the machine is suspended. `CLOCK_BOOTTIME` does not, but Go has no fast path for it, and a step reads the clock several times.
`time.Now` returns the wall clock too, and that jumps at a resume. So the driver asks the kernel only when the two have moved apart by 100 ms. The timer uses `CLOCK_BOOTTIME`.

## A generator that survives a memory snapshot

One seeded ChaCha8 feeds every ephemeral key and nonce, so that the simulator is deterministic. Two restores of one memory image drew the same values.
A second source for secrets would have changed four packages, and left the next user to pick the wrong one. Instead the driver reseeds the one generator at the start of
each step, with one raw `getrandom`. Linux reseeds itself when the hypervisor reports a restore.

This does not cover the packet counters of links that were open in the image. A restored process reuses them until its peers have replaced those sessions.
