# A rebalance without room locked accounts out

- **Found by** an independent test of the operator's commands.
- **Symptom.** The moving accounts got 503 for reads and acknowledgements until space was added, and their `failed` events were hidden. The partial copies filled the disk.
- **Cause.** The source exported before it knew that the target had room, a failed copy was only ever repeated, and a read at the source was refused before it could reach a notice.
- **Fix.** A batch has only accounts that fit their target, ends at 16 MiB, and starts only if its shards can commit. After a failed copy the target purges it, and the source serves again. The source shows notices during a move. Ten failed batches in a row end the rebalance, and `status` gives the cause.
- **Cost.** One more commit for each batch.
- **Test.** `meshtest.TestRebalanceWithoutFreeSpaceKeepsServingItsAccounts`, `meshtest.TestStalledMoveShowsNoticesAndAFailedOneReturnsItsAccount`, and `meshtest.TestRebalanceWithoutReplicasShowsNoticesOnPollsAndStreams`, with which a test of the core found the hidden notices too.
