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
and uniqueness with automatic retries and cancellations under random faults, for 300 seeds. The simulator's random scenarios do not use the feature.
