# `whoami` refused a secret that still opened an account

- **Found by** [the tests of client-made tokens](../../token-issue.md); an independent check of dc4c931b listed it as a wrong answer.
- **Symptom.** Two accounts had the same secret, and one moved to the other's relay. After one had revoked it, `whoami` gave 401.
- **Cause.** The index of token IDs had one account for each.
- **Fix.** It keeps the further accounts of such an ID, and `whoami` names one that the secret opens. No record changes.
- **Test.** `delivery.TestSecretOfTwoAccountsIdentifiesOneUntilBothRevokeIt`, which fails without the fix.
