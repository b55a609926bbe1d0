# A late tail preceded its `data_loss` event

- **Found by** an independent test of the operator's tools.
- **Symptom.** A relay that was still loading its epoch repeated read messages ahead of the event.
- **Cause.** The event waited for an active epoch, which only the gap needs.
- **Fix.** [Each account is told](late-account-gets-no-data-loss.md) before its first late record.
- **Cost.** None beyond that of the linked fix.
- **Test.** `meshtest.TestStoredCursorGetsDataLossAndThenOnlyUnreadLateMessages`.
