# A group's held frames and replies had no limit

- **Found by** a design review of dc4c931b.
- **Symptom.** Read, not seen on processes: `Member.held` grew while a disk stalled, and `groupReplication.awaiting` while a barrier did.
- **Cause.** Each append, also the empty one after every heartbeat, adds a response that waits for the disk. Each request of a peer adds a reply.
- **Fix.** Beyond 16,384 held frames a member takes only heartbeats, and a leader steps down. Beyond 16 MiB of replies, further ones are dropped, and the peers repeat their requests.
- **Cost.** A stalled leader whose followers all drain now causes an election, which one of them wins.
- **Test.** `group.TestStalledDiskHoldsBoundedFrames` and `node.TestRepliesThatWaitForBarriersAreBounded` fail without it.
