# The retry of an earlier version's message was seen twice

- **Found by** an independent test of the operator's tools, as a lead.
- **Symptom.** A message that was saved before an upgrade arrived again, by `retry`, in a recipient that had been created again.
- **Cause.** It does not name [the recipient's key](../deduplication/retry-repeats-in-recreated-account.md). Its epoch stood for that key only in the answer to a cancel request.
- **Fix.** The recipient applies that test to attempts too, and answers `forgotten`.
- **Cost and limits.** Once the epoch is dropped, a manual retry of such a message with an unknown outcome is refused even if the recipient was never created again. One with `auto_retry` has [its own rule](upgrade-auto-retry-repeats.md).
- **Test.** `scenarios/upgrade-retry-repeats-in-recreated-account`, which fails without the fix from both earlier releases.
