# A deleted account's token opened its replacement after a late tail

- **Found by** an independent test of the operator's tools.
- **Symptom.** The token from the backup read and sent as the account that had been created in its place.
- **Cause.** A deletion in the tail was ignored, and the new lineage was merged as a rotated key.
- **Fix.** The tail's deletion is repeated. An account that has received or sent since is superseded instead, or hands those messages to its replacement.
- **Cost.** An account that was restored from the backup stops being served when the tail with its deletion arrives.
- **Test.** `scenarios/late-tail-keeps-deleted-accounts-token`, `TestLateDeletionKeepsMessagesThatArrivedSince`.
