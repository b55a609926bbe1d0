# `confirm-first-start` started a lost shard empty

**Found by** an independent test of the shard registry. `status` named only that command for a shard that an earlier release had lost. It started the shard with an empty log, and no `data_loss` event.

**Cause.** Each shard judged by its own directories whether it might be new, although another shard's log showed that the relay had run.

**Fix.** Once any shard has a history, only the registry can declare another one new. The command is refused, `status` says that the shard waits for its replicas, and `accept-data-loss` is the only override.

**Cost.** A shard that an earlier release had created, and that had no replica before a reboot, needs `accept-data-loss` although it is empty.

**Test.** `meshtest.TestLostShardNeedsAnAcceptedLossAndNotAFirstStart`.
