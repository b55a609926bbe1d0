# A paced follower never caught up

- **Found by** a traced failover under load, half an hour after [the change](../../catch-up-from-spare-capacity.md) that caused it. No release has it.
- **Symptom.** A restarted machine caught up in five shards. Its lag in the sixth grew to 45 MB in a minute, so the group had no voter to spare. The benchmark passed.
- **Cause.** The kill had lost an acknowledgement, so the follower's commit index was ahead of what the leader knew. Raft drops an append that starts before that index, and answers with the index. The pacing kept its own copy of the last index sent, counted the dropped entries as in flight, and waited for their acknowledgement for ever.
- **Fix.** That copy is removed. What is in flight ends at the first queued append, which is also where each tick's empty append probes. Its answer therefore always releases the queue or resets it.
- **Test.** `group.TestCatchUpEndsAfterLostAcknowledgements` and seed 8 of `TestCatchUpEndsAfterRandomFaultsOfTheFollower` fail without the fix; 600 seeds pass with it. `TestRandomFaults` had missed it, because its logs never lag by 1 MiB.
