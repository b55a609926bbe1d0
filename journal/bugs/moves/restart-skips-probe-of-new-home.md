# After a restart, an old home gave notices before it had asked the new one

- **Found by** a reading of the code, after [deadlines began to outlast a restart](../deadlines/clock-step-delays-notice.md). No release had it.
- **Symptom.** A relay that restarted after an export reported the account's overdue sends as failed after 1 s, although the new home might long have delivered them.
- **Cause.** It probes the new home for 4 s after a start. It recognised a start by a message without an expiry, and stored messages now have one.
- **Fix.** It recognises a start by the time of its recovery.
- **Cost.** After a start, the old home's overdue notices wait for the 4 s of probes.
- **Test.** `TestOldHomeProbesBeforeItsFirstNoticeAfterAStart`, whose restart case fails without the fix.
