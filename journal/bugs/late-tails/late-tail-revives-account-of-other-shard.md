# A late tail revived an account that was deleted on another shard

- **Found by** a review of the fixes of moves and data losses.
- **Symptom.** The account was listed again, and its first token read.
- **Cause.** A command since the loss outranks a late tail, but only the log of the command's shard knew of it.
- **Fix.** A deletion or a discard is also committed to each other shard that has had a data loss and holds no copy.
- **Cost.** The command then waits for those shards' commits. If the relay crashes before it answers, they may lack the record.
- **Test.** `scenarios/late-tail-revives-account-of-other-shard`.
