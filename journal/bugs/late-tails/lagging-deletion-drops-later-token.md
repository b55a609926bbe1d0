# A lagging late tail's deletion dropped a token from after the loss

- **Found by** a review of the merge of late settings.
- **Symptom.** A token that the operator created after `accept-data-loss` got 401, although a longer tail had restored the account that was created again.
- **Cause.** The keys directory lacked the new account, and the first copy ended with the deletion. Repeating that purged every token.
- **Fix.** If a copy that may be lagging ends with a deletion, and the account has later tokens, blocks or a policy, it is superseded instead of purged, as for later messages. The deleted account's own tokens are revoked at once. The operator can list and revoke the others meanwhile, and their holders get 403.
- **Cost.** If no complete copy returns, the account's key and data stay until `account discard`.
- **Failed attempt.** Purging the account and keeping each later token as a device record. Nobody could revoke such a token in between, so it was valid again after both the operator and its holder had tried.
- **Test.** `scenarios/lagging-deletion-drops-later-token`.
