# Congestion control and the bulk stream

## Problem

The first controller ignored loss up to 1/32, grew by 1/32 a round trip and never went under 8 datagrams. Three things followed.
A TCP flow beside a busy relay on 10 Mbit/s got about 1 Mbit/s. At 4% loss, just above the tolerated share, replication fell to 0.2 MB/s.
And a replica's requests waited behind 2 MiB of log, in the link's one stream and in the router's buffer.

So the controller must be fair to TCP, keep the router's queue short, ignore 4% of random loss, and not mistake a busy relay for a queue.
Unless stated, figures are simulated. "Batching" rows have 1% loss, a 20 ms round trip and both ends reading every 7, 20 or 50 ms (median of 7 seeds).

## Rejected on paper

| Controller | Why not |
|---|---|
| CUBIC or Reno alone | 4% loss at 80 ms gives 91 kB/s. |
| BBR version 1 | It ignores loss, and takes most of a link whose buffer is about one round trip. Its probe of the round trip would stall commits for 200 ms every 10 s. |
| BBR version 3 | It backs off from 2% loss. |
| LEDBAT, Copa, Vegas | A fixed target for the delay. A relay that is short of CPU time would throttle its own commits, and fall further behind. |

The choice is CUBIC's window with pacing, and a detector that decides which delays and losses are congestion.

## Telling a queue from a batch

The hard part was noise. Every variant used the least round trip of a round, and differed in the allowance for noise.

| Allowance | Batching 7; 20; 50 ms, MB/s | TCP's share at 80 ms with a 100 ms buffer, Mbit/s | Control frames' p99 behind a 2 s buffer |
|---|---|---|---|
| 2 deviations of the round trip | 1.8; 0.4; 0.2 (one seed) | not run | not run |
| 8 times the mean fall between rounds | 11; 4.8; 0.2 | 3.6 | 455 ms |
| 12 times that | 31; 20; 0.4 | 4.0 | 1,647 ms |
| The largest fall within a round | 3.9; 0.8; 0.2 | 4.2 | 990 ms |
| Twice the longest gap between acknowledgements | 32; 21; 11 | **0.7** | 4,511 ms |
| **Twice the share of the window that is acknowledged at once, times the round trip** | 32; 20; 11 | 4.3 | 429 ms |

I expected a statistic of the delay to work, and none did: each traded the first column against the last. A gap between acknowledgements
is no sign of batching, because flows on a slow line travel in clumps too. What a slow line cannot do is deliver many packets at one instant.

## What real processes then showed

| Finding | Cause | Change, and its own gain |
|---|---|---|
| A replica link of a large relay took 12 s to reach 5 MB/s | One descheduled round ended slow start | Regrow by a quarter while the path shows no queue: 1.9 to 21 MB/s over 10 s with two stalls |
| The same with 1% loss | One burst stayed in the loss rate, and each later loss reduced the window again | Cap the count at a reduction: 0.8 to 10.5 MB/s |
| Replica streams moved 18 kB/s on saturated machines | A round trip above 2 s looked like an idle link, so the window restarted every round | Measure idleness from the last acknowledgement: 10 to 610 kB/s with steps of 1.5 s at both ends |
| | The pacer lost its credit over a long step, and a full control stream starved the bulk one | Together: 766 to 899 kB/s with steps of 1 s, and 6.1 to 8.0 MB/s with 100 ms |
| Linux CUBIC got 1.5 Mbit/s, where the simulated flow got 4.0 | The relay's message links kept the buffer full, so the round trip never rose, and the links ran at the tolerated 2% | Count every loss while a small window sees a standing queue: 2.5 Mbit/s |
| | The relay has two log streams and its messages, and TCP one flow | Halve a small window on loss: 4.1 Mbit/s |

The last two rows are real processes in network namespaces, with `tbf` at 10 Mbit/s and 100 ms in a router, 12 relays 20 ms apart, 150 messages of 4,000 bytes
a second and `iperf3` for 25 s, one run each on a shared machine. 2d12b00 left TCP 1.3 Mbit/s. With the relays 1, 20 and 80 ms apart, that build gave 2.7, 4.1 and 4.5, and the final one 3.0, 3.0 and 3.9.
TCP's own round trip was not lengthened, because that kernel has no `netem`.

A wrong measurement came first: with the queue on the sender's own loopback device, TCP got 0.5 Mbit/s beside either version. Linux
keeps only a few packets of a TCP socket in a local queue, so that set-up cannot show fairness.

Letting the pacer send a whole batch interval at once gave 1,661 instead of 1,318 kB/s with steps of 1 s. But bursts then cause the batches that
justify them, and pacing ended on every fast path, so it sends half.

## Slow start on a slow uplink

With a 16 MB burst on 5 Mbit/s, the other accounts' p99 was 2.1 and 3.7 s in single seeds of the simulator. The signal comes two rounds after a queue forms,
and slow start has then quadrupled the window. Growing by only a quarter once a single sample shows 20 ms of queue brought the worst of 12 runs to 1.9 s, and
control frames behind a 2 s buffer from 429 to 270 ms.

That exposed a starvation, which the overshoot had hidden: beside TCP in a 500 ms buffer the relay kept yielding, down to 0.4 Mbit/s.

| No reduction for delay alone | Relay's share there | Linux CUBIC at 1; 20; 80 ms | Worst p99 of 12 runs |
|---|---|---|---|
| Below a window of 38 KB | 1.1 Mbit/s | 2.3; 3.1; 3.4 | 4.5 s |
| **Below 1 Mbit/s** | 1.2 Mbit/s | 3.0; 3.0; 3.9 | 1.5 s |

## The price

Behind a 500 ms buffer that TCP keeps full, the relay yields more than its share: 1.2 Mbit/s at 20 ms.
At 4% loss a link carries 9 MB/s at 80 ms, limited by the stream's 1,920 KiB while a gap is repaired.

## Deleted

The relay-wide signal lost two inputs: the count of consecutive timeouts and the budget of probes on silent links. The seven overload
tests of the simulator, two seeds each, gave identical figures with and without them.
