# A cancel returned the state `pending`

- **Found by** an independent test of the fixes, once in 1,862 cancels.
- **Symptom.** The message had arrived, and `delivered` followed at once.
- **Cause.** The log had committed the receipt, so the cancel ended. The status was read before the step that publishes commits.
- **Fix.** The status compares the receipt with the committed position, at no cost.
- **Test.** `TestCancelFindsReceiptThatWasCommittedInTheSameStep`, on the engine. 120 timed cancels on real processes did not meet the race.
