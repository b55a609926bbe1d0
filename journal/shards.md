# Many cores: whole nodes as shards

## Problem

One mutex capped a relay at 14,300 sends and as many arrivals a second. The largest relay of the design has 600,000 accounts, and must carry 45,000, or 90,000
for a minute. Its one log also had to fit through two volunteers' links, and its one overlay had not joined after two minutes.

## Candidates

| | Delivery sharded by account (`4351a19`, reverted) | **Several nodes in one process** |
|---|---|---|
| Shared | Transport, overlay, forwarding, one log behind its own lock | The socket and the mapped epochs |
| Peers see | One relay | Up to 8, at one endpoint |
| New protocol | Compaction, recovery and replay for several writers of one log | None |

Real processes at 80 ms on a shared machine, one run each. The largest of 12 relays has 120,000 accounts and 8 cores.

| Offered sends a second | Sharded delivery, 7 engines | 8 nodes |
|---|---|---|
| 25,000 | saves 19,000 to 22,000; 7.6% of all sends refused; 2.6 cores | none refused, p99 238 ms; 3.7 cores |
| 50,000 | saves 5,000 to 9,000; 53% refused; 2.4 cores | none refused, p99 639 ms; 4.7 cores |

The prototype's engines were 90% busy while the process used under 3 cores, so they mostly waited, presumably for the log's lock. That is partly the prototype's fault: it takes the lock for
each record, and has no learned routes. But its shared parts alone took 5.8 CPU-seconds for 421,000 messages sent or received, so a perfect version would stop near
36,000 of each a second. Nodes cost more CPU at moderate load, because each commits, sends and maintains an overlay by itself.

## Decisions within the design

- **One socket, dispatched in user space.** `SO_REUSEPORT` with a BPF selector was the plan. But GRO and GSO merge datagrams for different shards from one
  peer, and "unknown session" names the peer's index, so a second dispatch in user space was needed anyway. The reader takes about 1% of the relay's CPU. BPF was not built.
- **Links between shards are ordinary links,** with datagrams passed in memory. A special path would save two cipher passes and need a second kind of peer in
  five protocols. What matters is the shortcut to the shard that hosts the target: without it, a message to the same relay could cross the network.
- **The shortcut's index is written by the overlay,** one bit for each shard and account. An index from the keys directory would send requests for a moved account to a dead end.
  My first version stored one shard for each account; after a restore two can claim it, and the loser's withdrawal erased the winner's entry.
- **Siblings are hidden from replication and epoch gossip** in `node`. The first test showed why: a sibling is the nearest peer, so every shard chose siblings as replicas.
- **An account's shard is stored, not hashed.** A hash cannot grow without moving accounts, and every move costs five commits and a new claim.
- **Rebalancing is the operator's command.** It reuses export and import, which already survive crashes and old backups. It is not automatic, because it cannot be undone and makes clients resubscribe.
- **A change of shard is a barrier for send streams.** Otherwise a line that waits for the old shard is refused after its successor was accepted by the new one, and the resend reorders the pair.
- **A shard for every 8,192 accounts.** It was 32,768, which is a third of a fast core at the peak. That left out recovery: in a run of the 1,000 largest relays on real
  machines (`8988c4a`), a relay of 12,000 accounts was saturated for a minute after the mass failure, by repairs, transit and a held log, beside 1.5 idle cores. All but the last divide among shards.
  Adding shards by load was not built, because accounts stay on their shard until the operator rebalances.

## Result

Real processes on a quiet 32-core machine, `a1e1418`, one run each: 600,000 accounts on 8 cores, 80 ms, default limits. 80% of messages continue a conversation, and key caches start empty.

| Load | Result |
|---|---|
| 45,000 sends and as many arrivals a second for 17 s, 200 peers | None refused. p50 174 ms, p99 721 ms; 283 ms in the median second. 4.6 to 6.1 cores, and 7.8 around the worst second, probably for a garbage collection. |
| 90,000 for 15 s, 24 peers | All 8 cores used. 0.2% of all sends refused; p50 598 ms and p99 1.9 s in the last 10 s. |
| 45,000, 24 peers, killed and restarted | Refuses about 3 s of sends; all shards have joined 7.7 s after they started. The last message of the backlog 3.4 s later. p99 307 ms; none failed. |

In turn with those, `dense` took 44.4, 41.5 and 43.1 µs a message, and NATS JetStream 61.8, 63.5 and 60.0: a ratio of 1.4. The highest sustained rates were not compared.

## Where the time goes

A profile at 45,000 (shared machine) has X25519 at 14%, system calls at 8% and garbage collection at 2%. Most of the rest is cache misses in about 30 places, none above 3%.

| Tried | Result |
|---|---|
| The heap in huge pages (`MADV_COLLAPSE`), 300,000 accounts, quiet machine | 150, 232 and 140 µs a message against 184, 160 and 154. About 9% better twice, but the bad run refused 45% of sends while the host delayed the guest's CPUs for 21 s in all. Not kept: I could not rule out the collapse as the cause. |
| Signing with circl | Slower in a loop (44 against 30 µs), but the standard library's key cache held 145 MB and half of the signing time. Kept. |
| Asking the shortcut's index whether an account is hosted | Removes a search that was 3% of the profile. |
| Sending datagrams outside the mutex | Not built. It is 5% of a shard's time, and saves no CPU when all cores are in use. |
