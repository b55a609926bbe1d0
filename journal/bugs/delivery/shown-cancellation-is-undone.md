# A status showed a cancellation that a restore then undid

- **Found by** an independent test of [the fix for uncommitted changes](../api/listed-revocation-is-undone.md).
- **Symptom.** A cancellation got 503, the status said `cancelled`, and the message arrived after the loss of a disk.
- **Cause.** Only a retry marked its message as changed.
- **Fix.** A cancellation does too. The cost is that this status waits for the commit, or gets 503.
- **Test.** `meshtest.TestStatusShowsNoUncommittedCancellation`.
