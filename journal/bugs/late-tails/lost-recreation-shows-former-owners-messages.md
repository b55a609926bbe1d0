# After a lost recreation, the new owner read the former one's messages

- **Found by** an independent check of dc4c931b, and listed as a known issue of f2f5a60f.
- **Symptom.** The keys directory had an account's next creation, and the restored log the former one. The new owner's reissued token read that mailbox.
- **Cause.** Another lineage in the keys directory continued the log's, as after a restore of old keys and an offline creation. Only the history was cleared.
- **Fix.** At the start that accepts a loss, the mailbox's messages go to the quarantine, which is safe in both histories. A deletion, by the operator or in the tail, ends them.
- **On the way.** An applied message stayed hidden, because the cursor had passed a later receipt and so seemed to have read it.
- **Cost.** The account cannot move until the operator decides. Its unacknowledged `sent` events are deleted, as its history was. Contacts and outcomes stay visible until the tail returns.
- **If the keys directory is as old as the log,** the epoch can still show a lost key. `account token create` then refuses, until `rotate-key` or a deletion says whose the account is.
  A lost rotation needs that `rotate-key` anyway. The command also waits while the relay's epoch may be outdated. `TestRevivedAccountGetsNoNewTokenWhileItsListedKeyIsLost` fails without that.
- **Still open** if no epoch has listed the new key either. The expected failure now publishes none: see [the proof](../../late-records-and-beginnings.md#what-remains).
- **Test.** `meshtest.TestMailboxOfAnotherCreationThanTheKeysWaitsInTheQuarantine` fails without the fix. Three tests that move such an account now decide on its quarantine first, and assert what they did.
