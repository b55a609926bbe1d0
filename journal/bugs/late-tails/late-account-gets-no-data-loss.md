# An account that returned with a late tail got no `data_loss`

- **Found by** two independent tests.
- **Symptom.** Its stored cursor showed read messages again, with no warning.
- **Cause.** The event was given once for each loss, to the accounts that were served then.
- **Fix.** Each account records the loss that it was told of, and is told before its first late record. Keyless and exported accounts are told too.
- **Cost.** A loss adds a record for each account, of a kind that earlier programs cannot read. Not measured.
- **Test.** `meshtest.TestStoredCursorGetsDataLossAndThenOnlyUnreadLateMessages`.
