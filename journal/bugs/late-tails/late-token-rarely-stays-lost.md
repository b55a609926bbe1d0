# A late tail's token rarely stays lost

This was open at commit 6b503134. [Void tokens and the quarantine](../../void-tokens-and-quarantine.md) removed its cause.

- **Found by** CI.
- **Symptom.** In the set-up of `scenarios/repeated-tail-revives-revoked-token`, the token had not returned 90 s after the replicas. A developer had seen the same once in a similar set-up.
- **Cause.** Unknown; the run left no log. A token [waits for a reliable answer of every named relay](empty-answer-revives-revoked-token.md), and one that was only just named may give none.
- **Cost.** None, as nothing changed. The operator can issue another token.
- **Test.** That scenario, which is unchanged. It fails too rarely for an expected failure.
