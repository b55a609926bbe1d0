# A read from a hung disk blocked a group's member

- **Found by** an independent check of dc4c931b, and by its design review.
- **Symptom.** A machine whose device hung passed `/readyz`, but refused one shard's accounts and advised `accept-data-loss`. Reads that took 1.5 s made `group drain` fail, and raised the timeout factor to 7.
- **Cause.** `runner.Log.Read` and `AwaitLoad` waited for the disk under the member's mutex. The supervisor and the goroutine that reads another machine's frames need that mutex, so the machine's view froze.
- **Fix.** Both wait without the mutex, and a `Read` stops waiting when its `Log` ends. A load that takes 1 s counts as a stalled disk, like a write, so a leader whose engine waits hands over. The machine forwards all requests, and reports `group_disk_stalled`.
- **Cost.** A read of an entry that is not in the member's cache probes the page cache once more. That was not measured.
- **Test.** `runner.TestMemberRunsWhileAReadWaitsForTheDisk` and `group.TestLeaderWhoseReadHangsHandsOver` fail without it. `runner.TestEndOfTheLogEndsAReadThatWaitsForTheDisk` covers the end of the wait.
