# An account returned from a late tail without its tokens

- **Found by** an independent test of the account fixes.
- **Symptom.** An imported account was served, but its only token got 401. A suspended one could send.
- **Cause.** Only first tokens and revocations were absorbed.
- **Fix.** An account that the tail restores gets its tokens, devices, block list and policy. One that has been served since the loss does not, because its owner may have changed them.
- **Cost.** Absorbing a tail appends those settings to the log too. Not measured.
- **Test.** `scenarios/late-tail-restores-account-without-tokens`.
