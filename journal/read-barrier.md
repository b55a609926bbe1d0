# Why a read still waits for a replica

## Problem

Every read [pings a replica](bugs/starts/restored-memory-serves-old-reads.md) first, because the relay may have been restored with its memory. At 80 ms that took the median from 2 to 83 ms.
The question was whether any safe rule avoids the round trip.

## No rule can

Take two histories. In the first, a relay runs undisturbed, and a read with token T arrives at some instant. In the second, its virtual machine is saved at that instant and runs on, T is revoked and the revocation is confirmed, and then the machine is restored
and the same read arrives. A hypervisor may resume every clock where it stopped, and [gives an ordinary process no sign](restored-memory.md#detection-does-not-work). So the relay has the same state and the same input in both, and must answer in the first and refuse in the second.
Only an input that was caused after the read can differ, and it must come from a machine that the revocation's commit has reached. That is a round trip to a replica.

| Rule | Why it is not safe |
|---|---|
| A lease from the last commit or ping | It is measured on the restored clock, so it is still valid. |
| The revocation waits until the lease has run out | It did. The snapshot has the lease from before. |
| The client sends the time, or its last cursor | The holder of a revoked token chooses both. |
| A read on a connection that the barrier has already passed | The connection is in the snapshot, and works again if its client has sent nothing since. The revocation came on another. |
| Skip the barrier where the answer is a prefix of the events | That is safe for cursors. But every read also depends on its token. |
| Answer at once, and check afterwards | The messages have been disclosed by then. |
| Ping the nearest peer instead of a replica | A peer that has had no traffic since the snapshot answers on the old link, and knows nothing of the log. |

## What it costs

The barrier pings the primary, which is [chosen for its nearness](tentative-forwarding.md#near-replicas), so a read waits 4 ms where a site has a second relay. Concurrent reads share a ping. A stream, a WebSocket or a long poll waits only when it starts,
so no delivery includes the barrier, except to a client that polls again within one round trip of the message.

A setting with which an operator declares that the machine is never restored with its memory would remove the wait. It was not built: it is a mode whose wrong use discloses messages, and it gains nothing for a client that keeps a stream open.
