# Cancelling a move lifted a suspension

Found by an independent test of the operator's tools.

- **Symptom.** The suspended account's send got 202.
- **Cause.** The account was rebuilt from an export, which omits the restriction and push subscriptions.
- **Fix.** A cancellation [activates the account in place](truncated-cancel-destroys-account.md).
- **Cost.** None known.
- **Test.** `cancelled-move-lifts-suspension`.
