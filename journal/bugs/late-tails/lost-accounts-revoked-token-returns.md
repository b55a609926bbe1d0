# Revoking a token of a lost account does not keep it from returning

- **Found by** an independent test of the fixes for [late tails](../../late-settings.md).
- **Symptom.** The account was newer than the restored keys. Its token's revocation got 404, "holds no key of account", and the tail made the token valid.
- **Cause.** A bar is part of an account's state, and the relay has neither the account nor a record of its shard.
- **Open.** A bar for the whole relay needs a new record, and no fix has been tried. The operator revokes the token again once the account is back.
- **Test.** `scenarios/lost-accounts-revoked-token-returns`, an expected failure.
