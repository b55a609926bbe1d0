# A stalled home attracts more requests than a working one

- **Found by** [run 39](../../where-the-time-goes.md#why-the-logs-stalled). The two stalled groups refused 53,000 requests a second, about as many as they were offered messages, and each refusal cost them two datagrams.
- **Cause.** A sender backs off for each destination, to at most 25 s, and a new message brings a probe forward. Its probes are limited to about two a second, but nothing limits those of 36,000 senders together.
- **This is open.** Four changes of the backoff were tried, and none is kept.
- **Test.** `delivery.TestStalledHomeGetsMoreRequestsThanMessages` is an expected failure.

## Attempts

These are from the delivery model in virtual time, one run each. 60 senders write to their contacts on 1 or 12 homes, whose logs stall.
Each cell has the requests for each message of the stall, and then the seconds after it until 90% and all of the backlog have arrived. Each variant changes one line of `flow.scheduleProbe`, for busy destinations.

| Homes; contacts; messages/s of a sender; stall | Unchanged | A: at least 12.5 s, as for a queued request | B: four times the spacing | C: at least half of the outage's age | D: at least its age |
|---|---|---|---|---|---|
| 12; 10; 0.2; 120 s | 4.60; 3, 5 | 3.14; 3, 5 | 3.30; 3, 5 | 3.46; 6, 10 | 2.93; 5, 11 |
| 12; 10; 1; 120 s | 1.74; 3, 5 | 0.97; 3, 5 | 0.93; 4, 5 | 1.08; 4, 6 | 0.97; 4, 5 |
| **12; 60; 1; 120 s** | **2.17**; 2, 5 | **2.07**; 2, 5 | **2.04**; 2, 5 | **2.14**; 2, 5 | **2.12**; 2, 5 |
| 1; 2; 0.2; 120 s | 2.72; 3, 4 | 1.05; 7, 11 | 2.72; 3, 4 | 1.14; 18, 21 | 1.01; 15, 21 |
| 1; 20; 1; 120 s | 1.81; 2, 8 | 1.43; 2, 10 | 1.29; 3, 21 | 1.51; 3, 20 | 1.41; 3, 14 |
| 12; 10; 1; 8 s | 1.46; 4, 4 | 1.31; 8, 11 | 1.39; 5, 8 | 1.46; 4, 4 | 1.46; 4, 6 |
| 1; 2; 0.2; 8 s | 1.56; 3, 4 | 1.43; 10, 12 | 1.56; 3, 4 | 1.56; 3, 4 | 1.56; 4, 8 |

The bold row resembles the full size, where a relay of 50 accounts has many contacts on many shards. No variant gains over 6% there: most requests are the first attempts of a new destination, or the probe of a new message.
Elsewhere they save up to 63%, but never reach a fraction of the working load. Each makes some recovery two to five times as long, and a relay that replays its log is busy too, so every slow start would pay that.

## Why one probe for each home would not end it

This is arithmetic, and was not built. In run 39 an average sender wrote 1.25 messages a second to the 21 stalled shards, which is one every 17 s for each.
So one probe for each home halves the load only if it is 34 s apart, and new messages then wait that long after the recovery. A shard that is offered more than its network carries needs a larger network, or more machines.
