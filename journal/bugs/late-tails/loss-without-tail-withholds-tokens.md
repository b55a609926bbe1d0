# A loss that took no record withheld older tokens from every later tail

- **Found by** an independent test of the fixes for [late tails](../../late-settings.md).
- **Symptom.** `accept-data-loss` was run on an intact log. After a later loss, no token from before it returned, with every relay back.
- **Cause.** [Such tokens wait](second-tail-revives-revoked-token.md) until the earlier loss is marked as merged, and only a fetched tail marked it.
- **Fix.** A complete copy of the last primary that the lineage covers counts as an empty tail.
- **Limit.** A loss whose replicas returned under an earlier program has no mark, and no record shows that its tail was complete.
- **Cost.** None known.
- **Test.** `scenarios/loss-without-tail-withholds-tokens`.
