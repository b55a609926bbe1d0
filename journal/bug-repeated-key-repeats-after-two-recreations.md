# A repeated key is seen twice after both accounts were created again

- **Found by** an independent test of the core.
- **Symptom.** A message was delivered. Its sender and its recipient were created again on other relays, and the client repeated the idempotency key. The new mailbox got a second copy.
- **Cause.** The key is recorded [at the two homes](bug-recreated-account-sees-duplicate.md) only, and both are gone.
- **Open: no relay can fix it.** Every input of the two new homes equals that of a run in which the first send never happened, and in that run the message must be delivered. Refusing each send with a key between accounts that are under an hour old would break that for all new accounts, since a relay [cannot tell them from recreated ones](bug-recreated-sender-gets-false-no.md). Only the client knows, because it has had to change its token.
- **Cost.** None, since nothing was changed.
- **Test.** `scenarios/repeated-key-repeats-after-two-recreations`, an expected failure.
