# Many revocations barred every token of a late tail

- **Found by** an independent review of the merge of [late settings](../../late-settings.md).
- **Symptom.** With 66 earlier revocations, one more after `accept-data-loss` left the tail's unrelated token at 401.
- **Cause.** Above `tokens_per_account` revocations, each new one forgot another, and raised a barrier to the present version. No earlier copy then adds a token, since it could be the forgotten one.
- **Fix.** After a data loss, an account remembers 1,024 revocations. A tail's revocation beyond that raises the barrier too, instead of being dropped.
- **Cost.** Up to 1,024 small records for such an account. Bounded state must bar all tokens at some count.
- **Test.** `scenarios/many-revocations-drop-late-token`.
