# A late tail undid an unblocking from after the loss

- **Found by** an independent test of the merge of late settings.
- **Symptom.** A sender that was unblocked after a data loss was blocked again when the lost records returned.
- **Cause.** Only a block recorded when it was made, so the merge saw no change since the loss.
- **Fix.** An account with a baseline also records its unblockings, and compaction keeps them. The cost is up to `blocked_per_account` further entries for such an account; an unblocking beyond that is not protected.
- **Test.** `scenarios/late-tail-undoes-unblock`.
