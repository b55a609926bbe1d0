# A late tail's operator blocks are dropped

- **Found by** an independent test of dc4c931b.
- **Symptom.** After an accepted loss, a block by the operator was neither in force nor in the quarantine when its record returned.
- **Cause.** `HandleLateRecord` skips records without an account, and the quarantine has entries only for accounts.
- **Fix.** **Open.** Adding the late list to the present one would block a sender again whom the operator has since unblocked, each time that a copy of the tail returns. It needs an entry of the quarantine for the relay itself.
- **Test.** `meshtest.TestLateTailDropsTheOperatorsBlocks` is an expected failure.
