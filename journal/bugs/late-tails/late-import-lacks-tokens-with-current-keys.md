# A late tail did not restore an import's tokens if the keys directory was current

- **Found by** an independent check of a client record under load.
- **Symptom.** After only the data directory was lost, an imported account's tokens got 401 and its blocked senders were delivered, even after the late tail.
- **Cause.** The keys directory listed the import's key and move counter, so the account was served empty, and the tail did not count as later.
- **Fix.** A start that learns of a move from the keys directory logs the account's tokens and policy as a baseline. The tail's settings are merged against it once: changes since the loss stay, and tokens of an earlier stay that the import lacked are revoked. A command that changes the keys or the home ends this. Treating the tail as later was rejected, since it would revoke tokens that were created since the loss.
- **Cost.** The move state has an optional field.
- **Test.** `scenarios/late-import-lacks-tokens-with-current-keys`.
