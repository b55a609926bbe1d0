# Route snapshots took a group's lane from its log

- **Found by** [the full-size run](../../scale-runs.md) of 4e3c2e37.
- **Symptom.** After one machine's pause, the two largest groups committed almost nothing for five minutes. Members won elections over the control lane, and then stayed `elected` for up to 290 s, because their first entry did not reach a follower. Shards without a leader gave 24,588 late notices.
- **Cause.** Each leader queued a whole route snapshot for each follower every 8 s, on the lane of the log's entries: 3.6 MB a shard with 15,000 peers, and more with two epochs and 27,000. That is then 2.4 to 3.3 MB/s for each lane. When datagrams had filled the hosts' queues, all TCP of a host fell to 1.5 to 2.6 MB/s. By reading, the lane's queue then took the snapshots, and dropped the appends. With 4,000 peers they had been half as large, and the hosts' queues not full.
- **Fix.** Peer lists and snapshots leave in parts of 64 KiB, and only while the lane has nothing else. A newer one replaces one that waits. A handover that only balances goes on serving for up to 5 s until they have left. The frames are unchanged.
- **Cost.** A successor that takes over during a long saturation has an older snapshot, and exchanges with more peers. Idle shards [still sent](idle-shards-resend-their-routes.md) their snapshots every 8 s.
- **Test.** `grouplink.TestLogDataDoesNotWaitBehindBackgroundDocuments`; with the former queueing it loses appends. `relay.TestStopEndsTheWaitForRoutes` covers the handover's wait. [On a limited network](../../scale-runs.md#40-route-snapshots-on-a-limited-network) the p50 fell from two minutes to 0.3 s. **It has not run at full size,** and the record cannot show that the log alone would have kept up.
