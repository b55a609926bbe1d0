# A blocked message failed as superseded

- **Found by** an independent test of [the fix for restarted senders](restarted-sender-gets-false-blocked.md), which caused it.
- **Symptom.** With a slow answer and an unblocking before the retransmission, 5 of 6 messages had the wrong reason.
- **Cause.** The sender discards `blocked` for attempt 1 once attempt 2 has left, and the recipient answers that one only as barred.
- **Fix.** The sender remembers the discarded answer, and uses it as the reason.
- **Cost.** One flag in memory. After a restart in between, [the recipient repeats its verdict](recipient-acts-on-uncommitted-failure.md).
- **Test.** `scenarios/unblock-reports-superseded`.
