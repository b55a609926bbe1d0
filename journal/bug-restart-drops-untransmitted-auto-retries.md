# A recreated recipient refuses automatic retries that never arrived

This bug is **open**.

- **Found by** an independent test of [the fix for duplicates](bug-auto-retry-repeats-in-recreated-account.md), which caused it. 748df51 promised that a message with `auto_retry` goes on under the new key.
- **Symptom.** Four such messages are sent to a deleted account, their sender's relay restarts, and the account is created again. None arrives; each gets a final `failed` with `forgotten`. Without the restart, only the first is refused.
- **Cause.** A message may take the new key only if no copy has left under the old one. The sender knows that in memory only, and a pair's oldest message is always transmitted.
- **Failed attempt.** Taking a replayed record with `Attempts` 0 as never transmitted. An attempt writes no record, so two messages that had been read were both seen again. `TestRestartOfTheSenderAddsNoCopyToARecipientThatWasCreatedAgain` shows that.
- **No fix for a transmitted message.** Its sender gets the same inputs whether the request or the receipt was lost, and the only record is lost with the key. A report of no route is not authenticated, and covers one copy only.
- **Not built.** A record of the untransmitted messages would spare those. It needs a new format, and a commit that revokes it before their first attempt, so a backlog would no longer drain from a full disk or without a replica. Writing it only at a clean shutdown would limit that cost, and not help after a crash.
- **Why the earlier fix stays.** A refusal is reported, and the sender can send the text again. A duplicate is silent.
- **Test.** `scenarios/restart-drops-untransmitted-auto-retries` is an expected failure.
