# Open: a lagging late tail's deletion drops a token from after the loss

- **Found by** a review of the merge of late settings.
- **Symptom.** A token that the operator created after `accept-data-loss` gets 401, although a longer tail has restored the account that was created again.
- **Cause.** The keys directory lacks the new account, and the first copy ends with the deletion. Repeating that purges every token.
- **Fix.** None was implemented. The merge waits 20 s for the primary's copy, which avoids it if both return together. Waiting for ever would leave the deleted account's tokens valid where the primary is gone. Keeping valid tokens on a deleted account would give them to whichever account is created next. Storing them as inactive is left to try. The operator can issue another token.
- **Test.** `scenarios/lagging-deletion-drops-later-token`, an expected failure.
