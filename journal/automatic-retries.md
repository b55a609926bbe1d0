# A night offline

**Problem.** A message failed after 270 s, and many relays are off for nine hours. Only a client that stayed online could retry. The notice within five minutes is a
promise, so it had to stay.

| Option | Result |
|---|---|
| Fail the message, and let the relay retry it as a client would | Rejected on paper. Each round writes every body to the log again and goes to the end of the pair's order, behind later messages. |
| Give the waiting messages new sequence numbers when the recipient returns | Rejected on paper. A million records at the worst moment, and a crash halfway mixes two orders. |
| **Send the notice, and leave the message in its queue under its number** | Built. Order and deduplication need no new rule, and a waiting message causes no write. |

Three things followed from leaving it in the queue:

- A cancel request bars everything before the message that it names. So a plain message that fails behind an overdue one is settled only after it.
- Those failed messages would stay in the queue for a week. They are removed once they are half of it.
- The epoch of the message is gone after a day, so each attempt is sealed in the active one.

## What the recipient remembers

A recipient drops an idle pair after an hour and raises its horizon, which would reject every message that waited overnight as `forgotten`.

| Option | Result |
|---|---|
| Keep all pairs for a week | 168 times the retention, for a feature that few messages use. |
| Record for each epoch which ranges were dropped | A busy relay drops pairs all the time, so the ranges cover everything. |
| **Flag the message, keep flagged pairs for a week, and give them a horizon of their own** | Built. A flagged message that never arrived is above that horizon, whatever other pairs were dropped. |

## Measured

Real processes on a busy machine, 1,000,000 messages of 200 bytes in 50,000 pairs: they cost the sender 596 MiB of memory and 374 MiB of log while they waited, and another
conversation's p99 was 16 ms (24 ms before). After a `kill -9` of the sender, all were delivered within 13 s of the recipient's start. The engine's model test checks order
and uniqueness with automatic retries and cancellations under random faults, for 300 seeds.

The simulator has its own family of seeds for the feature, and 740 of them pass. At first 17 of 400 failed with late notices, all under 332 s: the scenario kept the sender between export and import
for a minute, across a deadline. An account without a home cannot get an event, so `promises.md` now says that, and the transit is 20 s.

## The drain

At a round trip of 80 ms, the waiting million moved other messages' p99 from 133 to 148 ms, but their drain moved it to 840 ms. The relay's window grows until links are congested, and here the
processors saturate first. A window for retries alone would follow the path's round trip and not the processor's load, and needs a third class in flow control. So they are spaced instead, at a rate that
still moves a million in 80 s. Real processes, both builds at the same time, one run for each row:

| Messages | Spacing | Drain | p99 of other messages from and to the sender's relay | To the returned relay |
|---|---|---|---|---|
| 1,000,000 | none | 23 s | 840 ms | 490 ms |
| | 80 µs | 28 s | 204 ms | 197 ms |
| 500,000 | none | 22 s | 627 ms | 324 ms |
| | 80 µs | 16 s | 211 ms | 198 ms |

The timeout was 10 s there. With the default one, an outage of 7 minutes and no spacing, the drain took 24 s. In the smaller runs, both builds had a p99 of 300 ms from 11 to 23 s after the last send; the cause was not found,
and the larger runs did not show it.
