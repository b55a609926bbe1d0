# Compaction stopped commits when the replicas were nearly full

- **Found by** an independent test of storage.
- **Symptom.** With a `max_held_bytes` of 32 MB, one unread mailbox and ordinary traffic, acknowledgements got 503 for good, also after a restart.
- **Cause.** A pass copied at least 16 MiB whatever room the replicas had, and its trim waited for the commit of those copies. Three more faults were of that kind. Accounts' shares followed the local disk alone, so pending messages could fill the replicas and leave no room for their own delivery. A start had to commit all that it had synced before it could compact. A trim inside a 64 MiB segment was not durable, so a restart made a copy larger than its limit.
- **Fix.** A replica that is short of space sends its room and its capacity (frame 20). A pass measures the live records and chooses a mark whose copies fit, new messages leave that room, and a pass that loses it stops. Shares follow the larger replica; since no replica then asks for a move, a refusal starts a search for larger ones. A start has an overdraft. A trim of 1 MiB is durable, and a failed replica delays none while space is short. Bounding passes alone was tried first: under streams at full speed all three limits that were tried (10, 32 and 250 MB) then ended in lasting 429s. A permanent overdraft was rejected, because `max_held_bytes` must bound a running owner. Costs: smaller shares where replicas are smaller than the owner's disk; two syncs for each trim; one walk of the indexes within a step, at most once a second while no pass fits, which was not timed; `max_held_bytes` can be exceeded after a start.
- **Test.** `scenarios/compaction-deadlocks-at-held-limit`, `start-exceeds-held-limit` and `live-messages-fill-replicas`, which fail at 748df51. The first now ends at the mailbox's share, so the second reaches the limit in its place. Relays that the programs of 748df51 had left stuck at 32 and 60 MB were upgraded in place, and were ready within a second. Variants are in `replica/space_test.go`.
