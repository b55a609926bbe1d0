# Virtual machines restored with their memory

## Problem

A restored process reused its links' GCM counters until its peers replaced the links, and answered clients from its old state. Reading the transport for that showed a third
fault. The restored end sends new bytes at stream offsets that the peer already has. The peer drops them as duplicates and acknowledges them, and delivers the frames that follow.
If the sizes match, a replica's acknowledgement of the lost record then counts as the commit of another one.

## Detection does not work

| Signal | Why not |
|---|---|
| The VM generation ID | Linux uses it to reseed its generator, and shows it to no unprivileged process that we know of. Not every hypervisor has one. |
| A jump of the monotonic clock | A hypervisor may resume the clock where it stopped. It is used where it occurs. |
| A step of the calendar clock | It comes from NTP, later than a keepalive finds the restore. |
| A lease that runs out without a replica | With frozen clocks it is still valid after the restore, and it would stop an isolated relay's reads for good. |
| A round trip to the primary for every read | It is the only complete answer, and adds 80 ms to each read. |

So each protection works without detection.

## Nonces

| Option | Result |
|---|---|
| 48 random bits in each nonce, from the generator that every step reseeds | It fails without a generation ID, and for a snapshot in the middle of a step. |
| Those bits, plus a hash of the packet | Built first. One draw for each packet shifted every seeded simulation, and a test that relied on its seed failed. |
| **One AES block over a hash of the packet** | Chosen. It needs no randomness: equal packets give equal datagrams, which is harmless. |

Sealed messages and memberships mix a hash of their contents into their random nonces. Log records already did. The responder of a handshake drew its ephemeral key one step before
its payload, which was a window of its own; the key now depends on the payload.

## Streams

A fingerprint of the last record in a replica's acknowledgement covers one record and one protocol. A CRC-32C of each stream in the link's acknowledgement covers all of them, but only
if no frame arrives without one. So every flush starts with an acknowledgement, even a repeated one. The tests build the restored process by giving a second transport the same seed and inputs.

A busy link carries 675 MB/s for both ends on one core, where 725 had been measured, on different days and a shared machine. That is about 0.1 µs a kilobyte. A datagram grows by 4 bytes, and the first of a flush by 4 to about 15 more.

## Answers

Most answers from an old state are only late. The harmful ones deny something: a client that gets 401, 404 or 410 signs out, sends again or reads again. Those are rare, so they can afford a commit, which
a replica grants only to the latest state. Concurrent requests share one, so strangers with wrong tokens cause at most one small record for each commit time. The cost is that an isolated relay answers a wrong token with 503.

No real virtual machine was restored. The test with real processes pauses the relay and its peers instead.

## A side effect

The larger header made a replica test fail: a recruit on a 5 Mbit/s uplink completed a third copy of the log. On the earlier code 3 of 32 nearby latencies and rates did that too. The recruit was compared with
the slow members' present progress, which it takes from them itself. Compared with their best progress, 0 of 16 do.
