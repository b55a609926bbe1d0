# A repeated key is seen twice after both accounts were created again

- **Found by** an independent test of the core.
- **Symptom.** A message was delivered. Its sender and its recipient were created again on other relays, and the client repeated the idempotency key. The new mailbox got a second copy.
- **Cause.** The key is recorded [at the two homes](recreated-account-sees-duplicate.md) only, and both are gone.
- **Open: no relay can fix it.** Every input of the two new homes equals that of a run in which the first send never happened, and in that run the message must be delivered. Refusing each send with a key between accounts that are under an hour old would break that for all new accounts, since a relay [cannot tell them from recreated ones](recreated-sender-gets-false-no.md). Only the client knows, because it has had to change its token.
- **Cost.** None, since nothing was changed.
- **Failed attempt.** If a held epoch listed a key of the sender that its home lacked, a send with an idempotency key named the recipient's key of that epoch. The script then passed, but a message with a key that was never used failed as `forgotten` too. The Go client's retries and the console give every message a key, so the accounts of a lost relay could not have written to each other. It also covers only the 15 minutes for which that epoch is held.
- **Second failed attempt.** A sender that was first listed after epoch 1 flagged its keys for an hour, and such a recipient refused flagged messages for six epochs. That needs no held epoch, and the script passed. But a key that was never used failed as `forgotten` again, and the rule would also have applied to any two accounts that join in the same hour.
- **Rejected.** The [flag for lost keys](sender-data-loss-repeats-key.md) needs a recipient that has fingerprints. Asking the former homes, or their replicas, helps only while a relay with the old relay key runs, and the loss of that key is the reason to create an account again; a move already carries the keys.
- **Test.** `scenarios/repeated-key-repeats-after-two-recreations`, an expected failure.
