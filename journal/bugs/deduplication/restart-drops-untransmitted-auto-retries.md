# A recreated recipient refused automatic retries that never arrived

- **Found by** an independent test of [the fix for duplicates](auto-retry-repeats-in-recreated-account.md), which caused it. 748df51 promised that a message with `auto_retry` goes on under the new key.
- **Symptom.** Four such messages were sent to a deleted account, their sender's relay restarted, and the account was created again. None arrived; each got a final `failed` with `forgotten`. Without the restart, only the first was refused.
- **Cause.** A message may take the new key only if no copy has left under the old one. The sender knew that in memory only, and a pair's oldest message was always transmitted, as the probe.
- **Fix.** Such a message is saved as unbound. Its content leaves only after the holder of a key has answered and a committed record (kind 21) has bound it to that key. Until then its attempts are pings: key queries that 748df51 answers too. A receipt binds the next messages in advance, and an outage or a deferral unbinds those that did not leave. A message from before a data loss or a forced redirect keeps its key, because its binding may be missing.
- **Cost.** A round trip and a commit for a message with `auto_retry`: on five real processes at 80 ms, the median of 30 single messages rose from 204 to 373 ms. An unbound backlog waits while its relay cannot commit. It still drains from a full disk (40 messages from a full tmpfs). 16 bytes of log for each binding.
- **Limit.** A message that was in flight when the key was lost still ends as `forgotten`, as do those that were bound in advance if their sender stopped at that moment too. The sender gets the same inputs whether the request or the receipt was lost, and the only record is lost with the key.
- **What failed.** Taking a replayed record with `Attempts` 0 as never transmitted: an attempt writes no record, so two messages that had been read were seen again. A record without the ping would have spared all but the oldest message.
- **Test.** `meshtest/timing.TestUntransmittedMessagesReachARecreatedRecipientAfterRestartsAndAMove`, with a restart, a crash and a move, and `keybinding_test.go`.
- **Changed set-ups.** Some tests assumed that such a message leaves at its 202. `meshtest/timing.TestRecreatedRecipientNeitherDeniesNorRepeatsAMessage`, `meshtest/timing.TestMessageCancelledBeforeItsReceiptHasNoRetryUntil` and `uncommitted-receipt-gives-no-wake-up` now wait for the transmission, and `frozen-floor-stops-backlog` gets its unknown outcome from an idempotency key. Each still fails on a program from before its fix. Seven unit tests drop replies from the transmission on, and one expects two messages' `settled` events in the other order.
