# An import that did not fit stopped the shard's other accounts

- **Found by** an independent test of the operator's commands.
- **Symptom.** The import filled the log and ended with 429. Other accounts then got 429, also after a restart, and no command deleted the partial data.
- **Cause.** A piece needed only room in the log, not within the accounts' total limit, and nothing purged an unfinished import.
- **Fix.** A piece must fit the total limit, or the account's reserve. A failed import is purged at once, and one that a crash cut short at the next start. After a data loss it is kept, because a late tail can hold its end; `account delete ID --force` drops it.
- **Cost.** An account that would take the log beyond half of its capacity is refused.
- **Test.** `meshtest/storage.TestFailedImportLeavesTheLogUsable`. `TestImportIsRepeatedAfterCrashBeforeActivation` built its state from a failed import; it now kills the relay during one, with the same assertions.
