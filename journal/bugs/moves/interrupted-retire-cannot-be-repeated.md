# An interrupted `retire` or `account discard` could not be repeated

- **Found by** an independent test of the operator's tools.
- **Symptom.** Every later `retire` stopped with 404 for a listed account, until a restart.
- **Cause.** The request ended while the discard awaited its commit, so the log dropped the account and `accounts.db` kept it.
- **Fix.** A removal, import or cancellation that fails after it has changed the log has `accounts.db` reconciled after the next commit. It costs that commit.
- **Test.** `meshtest.TestRetirementThatIsInterruptedInADiscardCanBeRepeated`.
