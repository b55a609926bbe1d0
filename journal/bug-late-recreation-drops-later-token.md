# A late tail with a recreation deletes tokens that were created since the loss

- **Found by** a review of the fix for [hidden messages](bug-late-recreation-hides-delivered-messages.md).
- **Symptom.** A token that was created after `accept-data-loss` gets 401 once the tail turns up. The tokens of the recreation stay valid.
- **Cause.** Until the tail, the log serves the deleted account, with the new key and first token added. The purge that changes the lineage keeps only messages, sends, blocks and revocations. By the code, it also drops policy changes and unread receipts.
- **Fix.** Open, and none was implemented. The deleted account's tokens are valid until the tail, and no record says which token created another or changed the policy. Keeping those changes would give the deleted account's holder lasting access to the new one. A fix needs that origin in the records; receipts need no such field. The operator can issue another token.
- **Test.** `scenarios/late-recreation-drops-later-token`, an expected failure.
