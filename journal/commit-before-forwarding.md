# Forwarding before the sender's commit

**Superseded:** [an unsaved send could arrive](bugs/deduplication/unsaved-send-arrives.md). A message is now [forwarded tentatively](tentative-forwarding.md).

## Problem

An [independent client](final-check.md) saw two epochs for one of 176,099 sends. The relay forwarded the send before its commit, and the
recipient got it in epoch 6. The sender's disk was then wiped, so the send was never saved or acknowledged. The client repeated the
idempotency key, and that 202 named epoch 8. The message was seen once and in order, and each attempt stayed in one geometry.

A relay that has lost an uncommitted record cannot tell a repetition from a new send. So the two epochs can only be made equal in all
cases if the sender's commit precedes the recipient's event.

## Options

| Option | Result |
|---|---|
| Forward a keyed send only after its commit | Built as a limit in `caeae4b`. It removes the case: a quarter of 100 simulator seeds ran with it and without the checker's exception. The Go client keys every send, so nearly all traffic would pay. |
| Forward at once, and let the recipient wait for a confirmation | Not built. It hides the latency, but adds about 3 packets to 14. |
| After a restart, pin keyed sends to the epoch of the crash | Not built. It fails once that epoch is retired, and keeps rotated keys in use for minutes. |
| After a restart, ask the recipient before the 202 | Not built. Sends to offline recipients would get no 202. |

The first option on real processes, with `benchmarks/run dense` (4 relays, 20,000 messages/s for 8 s, 8 cores of a shared machine, one run each):

| | p50 | p99 | CPU a message |
|---|---|---|---|
| Forward at once | 30.5 ms | 49.2 ms | 57.7 µs |
| Commit first | 52.2 ms | 74.8 ms | 63.9 µs |

On a wide-area network it also adds a round trip to the replica, and a replica's failover would delay every new message.

## Decision

Forward at once, and offer no switch. A message is pinned to an epoch when it is saved, and the first copy never was.
`docs/promises.md` states the case.
