# What a phone's send costs after it is delivered

**Problem.** With one WebSocket for each user, 6b503134 took 28% more CPU than 748df51, and 0.8 of Centrifugo's. The aim is 0.5.

A profile of `benchmarks/phones` showed functions that encode checkpoints. A phone filters out its `sent` and `delivered` events. Since
[a filtered stream held a stranger's quota](bugs/api/filtered-stream-holds-stranger-quota.md), every filtered event is followed by a checkpoint within a second. So
each message took a timer, a third write, a second acknowledgement and its record in the log. On a real phone it also woke the radio again.

| Option | Why not |
|---|---|
| Send the checkpoint with the send's result | `delivered` comes one commit later, and would need another. |
| A longer delay for every filtered event | A filtered `message` holds its sender's quota. |
| A longer delay on every kind of stream | An application server's checkpoints already share their writes. |
| **25 s on a socket, if all filtered events are `sent` or `delivered`** | Chosen. A reply's cursor usually covers them, and otherwise the checkpoint replaces a keepalive. Until then at most 63 of them count against the own mailbox. |

## Results

`benchmarks/phones` with 8,000 clients at 2,000 messages a second, in turn on a loaded machine. Its disk's latency varied, and a slow disk lengthens batches.

| Version | CPU a message, µs | p50, ms |
|---|---|---|
| Before | 497, 611 | 8.7, 2.8 |
| **With the later checkpoint** | 437, 474 | 4.6, 3.3 |
| Centrifugo 6.9.1 | 555 | 2.4 |

That is about 0.8 of Centrifugo, so **the aim is missed**. On an idle machine 6b503134 took 366 to 420 µs against 417 to 561; this version has not run there.

## Longer batches

A commit, with its wake-ups and the replica's side, is about 40% of the CPU, but [the batcher](batch-interval.md) weighs a client's exchange as nine completions. Two commits,
both reverted, lower that weight: "Weigh a commit as much as the client exchanges that it costs", to 1, and "Weigh a client's exchange as two completions, not nine".

With weight 1, one run took 353 µs at a p50 of 6.4 ms, which is 0.65 of Centrifugo's 543. An earlier one, before the checkpoints' change, showed no gain. Weight 1 also batches
phones at 500 messages a second, which a test forbids. Weight 2 passes the tests and has not been measured. It is the next thing to try, on an idle machine.
