# Clients missed a notice between export and import

- **Found by** a review of [that notice's fix](no-notice-between-export-and-import.md).
- **Symptom.** The old home's `failed` event woke no device, and the Go `Follower` and the console did not show it.
- **Cause.** Wake-ups needed a served account. Both clients end at the export's 403, and the notice comes up to 265 s later.
- **Fix.** An exported account with a readable notice is woken. While a notice may follow, the 403 has `notices_for`, and both clients poll the old home every second. The field is the account's ID, because a renamed account's handle no longer leads to it. A cancelled move resumes the stream.
- **Cost.** With pending sends, a `Follower`'s error comes only after their notices, or once the old home has found the new one, which it probes every 5 s, or has been down for 5 minutes. `OnRetry` gets it at once.
- **Rejected.** Keeping reads open at the old home would need no change of clients, but the 403 is documented from the export on.
- **Test.** `meshtest.TestNoticeInTransitWakesADevice`, `meshtest.TestFollowerGetsTheNoticeOfAnAccountInTransit` and `internal/api/endtoend/transit_test.go`.
