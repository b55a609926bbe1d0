# Open: a lagging late tail's deletion drops a token from after the loss

- **Found by** a review of the merge of late settings.
- **Symptom.** A token that the operator created after `accept-data-loss` gets 401, although a longer tail has restored the account that was created again.
- **Cause.** The keys directory lacks the new account, and the first copy ends with the deletion. Repeating that purges every token.
- **Fix.** None. The merge waits 20 s for the primary's copy, which avoids it if both return together. Waiting for ever would leave the deleted account's tokens valid where the primary is gone. Keeping valid tokens on a deleted account would give them to whichever account is created next. The operator can issue another token.
- **Failed attempt.** The repeated deletion kept each later token as a device record without a token record, and the longer tail made it valid again. The script and 20,000 seeds of the model passed. But nobody can revoke such a token in between: the operator gets 404, because the relay has no key of the account, and its holder 401. On real processes it got 200 after both had tried, against 401 without the change. That trades the loss for a wrong access, so it was undone. It also left blocks and policy lost.
- **Left to try.** The same, with a revocation that reaches a deleted account on every shard.
- **Test.** `scenarios/lagging-deletion-drops-later-token`, an expected failure.
