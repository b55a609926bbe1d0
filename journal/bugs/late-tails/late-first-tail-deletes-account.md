# A first loss's tail deleted an account that the operator had kept

- **Found by** an independent test of the fixes for [late tails](../../late-settings.md).
- **Symptom.** A deletion was lost, and the operator kept the account with `rotate-key`. After a second loss, the first loss's tail deleted the account and its keys.
- **Cause.** Only a command since the latest loss overruled a tail. The second loss can also take that command.
- **Fix.** A command since the tail's own loss overrules it. If the membership has a later loss than the tail's, a deletion only supersedes the account and revokes its earlier tokens.
- **Cost.** After two losses, the operator must finish such a deletion with `account delete`, or serve the account again with `rotate-key`.
- **Limit.** If the second loss takes the command, and no reachable relay knows of one of the two losses, they can count as one, and the deletion is repeated. This follows from the code, and has no script.
- **Test.** `scenarios/late-first-tail-deletes-account`, `scenarios/late-first-tail-deletes-account-after-lost-command`.
