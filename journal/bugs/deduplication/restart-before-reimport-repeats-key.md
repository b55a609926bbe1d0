# A restart between a data loss and the second import repeated keys

- **Found by** an independent test of the fix of [periodic keys](periodic-key-is-dropped-indefinitely.md).
- **Symptom.** A relay lost an account's import, restarted, and imported the same file. Repeated keys gave a healthy recipient second copies.
- **Cause.** An import recorded lost keys only in the run, and on the shard, that had accepted the loss.
- **Fix.** After a loss on any shard, an import records them unless its export follows the loss: it names a later epoch, or was written in a run that has lasted for `retention`.
- **Cost.** An account that has been idle since that loss, and is imported within an hour of a start, has its sends flagged for an hour without need.
- **Test.** `meshtest.TestRepeatedKeysAddNoCopyAfterALostImportAndARestart` and `TestKeyRepeatedAfterALostImportAddsNoCopy`. Neither imports on another shard.
