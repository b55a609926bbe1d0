# A discard that waited behind an export destroyed the only copy

Found by an independent test of the operator's tools.

- **Symptom.** `account discard` without `--force` deleted an account that no relay had imported.
- **Cause.** The account's state was read before the mutex.
- **Fix.** The state is compared again under the mutex. Two similar inferences, found by reading, are gone too: the probe followed a handle that had passed to another account, and `rebalance` took any conflict for a finished import.
- **Cost.** Such a discard is refused temporarily. After such a conflict the source shard keeps its copy.
- **Test.** `meshtest.TestDiscardThatWaitsBehindAnExportIsRefused`. The two similar cases have no test.
