# A full disk deleted history

- **Found by** an independent check of dc4c931b, from the journal, and on a group's full leader.
- **Symptom.** About 12 s of refusals, or a little traffic during a shortage, deleted half of a history for good. `TestLowCapacityWithoutDemandEvictsNoHistory` had been given 12 MiB after it failed with 4.
- **Cause.** The eviction followed the measured capacity, only with a delay.
- **Fix.** [History is confirmed data](../../history-is-confirmed-data.md). A history also takes no new references while the log refuses messages, so they leave the acknowledgements' reserve alone.
- **On the way.** With 4 MiB, 5 of 60 runs then kept the history, but refused the next message for good. The only replica had room for the log's 3.9 MB of live records, but the log stayed at 4.8 MB: no trim started for a gain of under a quarter. The size of histories is exact, so for them a 32nd is now enough while the log refuses messages. The replicas' two cases then passed 120 of 120 runs.
- **Cost.** A full disk refuses messages until it has space. A refusing log copies its histories to gain a 32nd of their size.
- **Test.** `meshtest.TestFullDiskRefusesMessagesAndDeletesNoHistory`, which fails without the fix, and the test above with its 4 MiB.
