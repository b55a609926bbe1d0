# A late tail added a token whose revocation had got 404

- **Found by** an independent test of [the merge of late settings](../../late-settings.md).
- **Symptom.** A lost token that its owner had tried to revoke read the mailbox once the tail returned. It was a regression of that merge.
- **Cause.** The revocation of an unknown ID recorded nothing.
- **Fix.** After a data loss, the ID is committed before the 404, and no late tail adds it. Barring all tokens at once was rejected, since a mistyped ID would lose the others.
- **Cost.** 8 bytes for each ID, and that 404 waits for a commit. Beyond `tokens_per_account` IDs, no tail adds any token. Nothing is recorded while the loss is unknown.
- **Test.** `scenarios/late-tail-adds-token-after-refused-revocation`, which fails without the fix.
