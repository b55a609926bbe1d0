# CPU per message with 1,000 relays on one machine

## Problem

The first run of 1,000 relays at 30,000 messages/s delivered 18,270 a second, with a p99 of 13.9 s and
1,509 µs a message. All figures here are from real processes. "Paired" means clusters that ran at the
same time on a shared machine, once unless several values are given.

Part of that was the benchmark. Even at 4,000 messages/s it showed 44 packets a message, because the
trace started while follow links were still filling in. A 20 s warm-up brought that to 16.

## What paid

| Change | Measured on | Before | After |
|---|---|---|---|
| Batch interval of 10 or 20 ms instead of 4 | 80 relays at 30 messages/s each, paired | 1,223 µs | 997; 777 µs |
| Defer SIGURG during the pause | the same, at 20 ms | 932 µs | 883 µs |
| Add a processor once key agreements queue up | p99 of a 3 s burst to a hot recipient, alternating | 520, 225, 246 ms | 195, 154, 80 ms |

A fixed 20 ms would cost every busy relay 85 ms of median latency. So the interval is 16 times the mean
lateness of the driver's timer, which is the time that the relay waits for a CPU. The price is that a
crowded machine slows down before it is full: 1,000 relays have a p50 of 8 ms at 4,000 messages/s, and
100 to 150 ms at 8,000. That rate was not run with a fixed interval.

The Go runtime takes a thread in a raw `ppoll` for a goroutine that never yields, and signals it after
10 ms. That ended each long pause early. The monitor thread itself still costs 8% while a relay batches.

Waiting for the next CPU sample left a hot relay on one processor for 250 ms or more.

## What did not

| Attempt | Result |
|---|---|
| Huge pages for code, heap, both (`MADV_COLLAPSE`; `smaps` confirmed them). The flat profile suggested TLB misses. | 2,416, 2,328, 2,300 µs against 2,281, paired |
| Profile-guided optimisation | 2,641 against 2,675 µs on quiet relays; 85.5 against 84.6 on dense ones |
| Batching at 20 ms with 4 messages/s a relay | 2,709 against 2,475 µs, and 29 ms more latency |
| Fewer `timerfd_settime` calls and reads that return `EAGAIN` | Not built: about 1% of the profile each |

## Not resolved

- The shortest interval went from 4 to 5 ms, and the threshold for dropping a processor from 28% to 42%,
  after a dense profile showed a second processor in use under 0.7 cores of load. Alternating runs gave
  61, 52, 54 µs against 57, 68, 49 for `durable`: no measurable gain, and about 5 ms more latency.
- Relays at niceness 5 and `SCHED_BATCH`, with the load generator on 6 threads, took p99 at 20,000
  messages/s from 1,229 to 606 ms. Niceness alone, with the SIGURG change, gave 381 ms, and became
  `--relay-niceness`. The runs meant to isolate `SCHED_BATCH` were void: the host took 28 to 44% of the
  CPU. Both were still draining when their timeout ended them.
- In that same period, 64 relays at 150,000 messages/s refused 375,260 of 2,250,000 messages with the
  interval fixed at 4 ms, and about 48,000 with a ceiling of 10 or 20 ms.
- The 64-relay p99 was 170 to 213 ms at `226fd6d` and 303 to 508 ms later, on other hosts. Alternating
  the two on one contended host gave 2,228 and 352 ms against 447 and 680, so the host's noise hides any
  difference between them.
- A hot recipient at 80 ms refused 9% of its messages on a shared machine, where its relay got 0.7 cores
  and the overlay was still linking. It was not repeated on a quiet one.

## The next bottleneck

X25519 is 49% of a hot relay, 30% of the first seconds of the 64-relay run, and 9% of a sparse one.
Eight agreements at once with AVX-512 would remove most of that. It was not built, because it means
hand-written cryptographic assembly.

## A series that was repeated

The first alternating series at 30,000 messages/s gave p99s of 360, 1,851 and 2,130 ms, against a timeout, 8,192 and 1,999 ms for `durable`, on a busy host.
Its script added refusals, failures and violations into one count, which was 17 in one run and cannot be split. There is a second series, at `24c9c1f`,
in which each of them was 0.

That series, on Linux 6.18. A dash is a run that did not finish within 130 s.

| Version | Messages/s | Length | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|---|---|
| `baseline` | 8,000 | 10 s | 2,523, -, 3,015 | 6,226, -, 6,947 | 4,009, -, 4,984 |
| `durable` | 8,000 | 10 s | 89, 57, 137 | 176, 283, 319 | 2,139, 2,068, 2,392 |
| `24c9c1f` | 8,000 | 10 s | 56, 81, 59 | 745, 252, 164 | 1,880, 2,119, 2,174 |
| `durable` | 30,000 | 20 s | 746, 207, 238 | 2,392, 397, 664 | 887, 841, 850 |
| `24c9c1f` | 30,000 | 20 s | 121, 115, 184 | 467, 365, 967 | 809, 819, 754 |
