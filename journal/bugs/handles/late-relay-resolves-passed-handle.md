# A late relay took a handle for its former account

- **Found by** an independent test of the operator's tools.
- **Symptom.** On a relay that was late for an epoch that swapped two handles, the owner's read got a final 403, and `account delete` deleted the wrong account. Sends, blocks, lookups and `account create` had the same fault.
- **Cause.** Only a handle that the active epoch lacked was checked against the survey.
- **Fix.** `Node.CheckAccountName` precedes each use of a handle. A late relay reads the handles of the later snapshot without its addresses, and answers 503 unless the handle is known to keep its account. A token that opens the named account proves which one is meant, so reads, notices and acknowledgements go on. Refusing every handle was tried first, but a late relay must still send, which `TestEpochChangesWithLateRelaysClockSkewAndPartition` requires.
- **Cost.** A late relay without the snapshot, or one that needs an upgrade, takes recipients and operators' arguments only as IDs. So does one that no peer has answered since its start or for 10 minutes, except in its first start. An operator's command waits up to 10 s before that refusal. Each shard of a late relay makes one pass over all handles, which was not measured.
- **Test.** `meshtest/timing.TestLateRelayRefusesOnlyRequestsThatDependOnAPassedHandle`, which fails without the fix.
