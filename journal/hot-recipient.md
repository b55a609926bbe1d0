# A hot recipient's neighbours

## Problem

While one account received 15,000 messages/s, its relay's other accounts had a p99 of 67 ms instead of 4.3 ms. Every relay on
the paths to it had enough input to batch, and so delayed every step of every other message too.

## Design (98d92e6, 2cba9c5)

A decaying majority vote finds the account that most of a relay's messages are for. That account's commits wait up to 20 ms for
each other. The relay itself does not batch, unless its timer shows that it waits for a CPU. 98d92e6 also lengthened the batch
interval of other busy relays from 5 to 7 ms.

`hot-recipient` on real processes, with latencies in ms. There is only one run without the detector.

| | Detector off | **On** |
|---|---|---|
| The hot account: p50 | 38 | 20, 23, 18 |
| Its relay's other accounts: p50 | 32 | 6.1, 7.5, 4.6 |
| The same: p99, which is the slowest of 84 messages | 186 | 35, 60, 39 |
| The same without the first second | 49 | 16, 24, 12 |
| Other relays' accounts: p50 | 28 | 2.6, 3.3, 2.5 |
| CPU, µs a message | 450 | 567, 603, 543 |

It costs a quarter more CPU. Without a hot account, p50 is 2.0 ms and that relay's p99 is 5.1 ms, so the aim of at most twice
that is missed. The slowest messages are in the first 200 ms, when the load steps up from nothing. The likely cause of the rest
is that all accounts share one log: another account's commit first writes and replicates the hot account's waiting records.
A second log for the hot account was not built.

## A real p99

`hot-recipient` now sends 80 more messages a second to the other accounts, for about 1,150 samples. The same addition to `no-hot-recipient` made that relay
batch and raised its p99 to 21 ms, which would have met the aim falsely. So the baseline keeps its load and runs longer. One run each, in ms:

| | Other accounts: p50; p90; p99 | Hot account: p50 |
|---|---|---|
| A second agreement worker only from a backlog of 512, instead of 128 | 4.0; 8.9; 26 | 17 |
| That, and a hot account is told apart before any other traffic is seen | 5.0; 11; 24 | 40 |
| **Neither** (`0c2ee35`, on the second guest) | p99 22 | 14 |

Both changes were dropped. In the first row, 10 of the 14 slowest messages were in the first 300 ms, and the other 4 within 20 ms of each other.

The second guest's host was busy during two other runs. The baseline had 19 ms while its CPUs waited 99 s for the host, so the earlier 5.1 ms remains the reference.
In one `hot-recipient` run they waited 558 s: p50 was 6.8 s and 49 sends were refused. It was stopped 15 s after the trace with notices outstanding, and has no result.
