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
