# After a restart, a periodically reused key was dropped every time

- **Found by** an independent test of the fixes of repeated keys.
- **Symptom.** After one restart of the sender's relay, 24 of 24 messages with an expired key and equal content were `delivered`, and none arrived.
- **Cause.** The recipient took every ID of a sender's earlier incarnation for a repetition. Those IDs expire only when the pair's floor rises, and a message that matched one did not raise it.
- **Fix.** An equal ID is a repetition only while its key cannot have expired. Each attempt states the sender's retention, and the recipient measures it on its monotonic clock, within one run. A retry matches only the sends from its origin on. Calendar times count only if the sender [may have lost the key](sender-data-loss-repeats-key.md), which includes the last sends of a version that forwarded before its commit.
- **Rejected.** Expiry by stored age: a replay underestimates ages, so a restart of the recipient would still drop messages. Matching only after a reported loss failed `TestMessageThatTheSenderForgotIsReceivedOnce`, whose loss is unnoticed.
- **Cost.** A remembered ID takes 48 bytes of memory instead of 32. An attempt is up to 6 bytes longer if `retention` is below an hour. After a loss that the sender has not noticed, a recipient that has restarted or moved no longer recognises its last keys.
- **Test.** `meshtest/timing.TestPeriodicKeyArrivesEachTimeAfterARestart`, which now requires every message, and `TestExpiredKeyGivesANewMessageDespiteAClockStep`. `scenarios/upgrade-repeats-uncommitted-key` checks the match that must remain.
