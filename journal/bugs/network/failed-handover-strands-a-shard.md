# A failed handover left a shard without a serving leader

- **Found by** [the full-size run](../../scale-runs.md#39-full-size-again) of 4e3c2e37, and again [on a limited network](../../scale-runs.md#40-route-snapshots-on-a-limited-network).
- **Symptom.** Seconds after a paused machine's return, balancing took shards out of service for up to 294 s.
- **Cause.** A follower counted as a successor if it lacked under 1 MiB, however long its link needed for that. The leader ends its term before the transfer. When that timed out, it was elected again, and could serve only once a new entry had passed the same queue.
- **Fix.** A leader that can go on serving hands over only after its successor has acknowledged the present entries within the handover's own timeout. One that drains, or cannot lead, moves at once as before.
- **What failed.** A first rule checked before the routes were sent, and exempted starved leaders. Both kinds of handover still failed on real machines.
- **What remains.** On those machines, shards spent fewer seconds `elected` in three runs of four, but latency showed no clear gain. A handover can still fail if the queue grows after the check.
- **Cost.** At least 5 ms before such a handover. The leaders stay uneven while the successor's link is slow.
- **Test.** `meshtest.TestBalancingWaitsForTheEntriesOfASlowSuccessor`. Without the fix the group is still uneven after two minutes.
