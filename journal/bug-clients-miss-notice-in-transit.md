# Clients missed a notice between export and import

- **Found by** a review of [that notice's fix](bug-no-notice-between-export-and-import.md).
- **Symptom.** The old home's `failed` event woke no device, and the Go `Follower` and the console did not show it.
- **Cause.** Wake-ups needed a served account. Both clients end at the export's 403, and the notice comes up to 265 s later.
- **Fix.** An exported account with a readable notice is woken.
- **Open.** The clients are unchanged. Their callers need the 403 at once to switch to the new home, and the 403 does not say whether a notice may follow. A fix needs such a field, and a way to report a move without ending; neither was tried.
- **Test.** `scenarios/notice-in-transit-gives-no-wake-up`, and as an expected failure `scenarios/follower-misses-notice-in-transit`.
