# A late tail with a recreation deletes tokens that were created since the loss

- **Found by** a review of the fix for [hidden messages](late-recreation-hides-delivered-messages.md).
- **Symptom.** A token that was created after `accept-data-loss` gets 401 once the tail turns up. The tokens of the recreation stay valid.
- **Cause.** Until the tail, the log serves the deleted account, with the new key and first token added. The purge that changes the lineage keeps only messages, sends, blocks and revocations. By the code, it also drops policy changes and unread receipts.
- **Fix.** The [later settings](../../late-settings.md), all revocations and the unread receipts are appended again after the purge. The deleted account's tokens are valid until the tail, so each token records the first of the chain that created it. It stays only if that is the operator's since the deletion, or one of the new account.
- **Cost.** One more record for each token.
- **Limits.** They are still lost if a crash cuts the log between the purge and those records, or if a lagging copy that ends between the deletion and the creation is merged first while the keys directory lacks the new account. The operator can issue another token.
- **Test.** `scenarios/late-recreation-drops-later-token`, `TestLateTailsMergeSettingsInAnyOrder`.
