# Two clean restarts forgot idempotency keys

- **Found by** an independent check of dc4c931b.
- **Symptom.** 31,000 of 132,000 keys were gone after the second restart, and repeated sends arrived twice. A group's follower needed no second restart.
- **Cause.** A run replaced "the entries before a position". A relay that had replayed from a checkpoint knew its keys by the position of their restatement, so a run of only some
  named a position inside the checkpoint. A replay from an earlier start knew them by their first records, and dropped all.
- **Fix.** An archival takes every entry in memory, in several runs if need be, and only the last replaces them. Its position is that of a checkpoint record, at which every replay starts a chunk.
  For dc4c931b's runs, a replay keeps an entry that any record from the run's position on has restated. [The options](../../replay-from-every-start.md#runs).
- **Cost.** One record of 60 bytes for each archival. A crash between two runs of one archival stores those keys twice until they expire. No format changes.
- **Test.** `delivery.TestRunKeepsTheKeysOfAReplayFromAnEarlierStart`, which finds 36 of 68 keys without the fix, and `history.TestRemovalKeepsAnEntryThatWasRestatedFromItsPositionOn`.
