# An empty disk counted as an answer for a lost run

- **Found by** an independent test of the fixes for [late tails](../../late-settings.md).
- **Symptom.** The log was lost together with the data of a primary that had just taken over. The former primary's tail revived a revoked token.
- **Cause.** Only the lost disk stored the failover, and its relay's empty report counted as [an answer](unknown-failover-revives-revoked-token.md).
- **Fix.** Only a report with a stored membership, and with a complete copy or none, is an answer.
- **Cost.** After a restore of the keys, a tail adds no tokens if a named relay has lost or restored its data, was still catching up, or had yet to store its first membership. The reports of those look the same.
- **Test.** `scenarios/empty-answer-revives-revoked-token`.
