# After an upgrade, a late tail voided settings from since the loss

- **Found by** an independent test of [the merge of late settings](../../late-settings.md).
- **Symptom.** A token, block and policy that 748df51 had confirmed after the loss were gone. It was a regression of that merge.
- **Cause.** They have no versions, so they counted as earlier than the tail's import.
- **Fix.** The replay notes each account's tokens at an earlier program's report of a loss. Other tokens count as later, and so do blocks and policies without a version. A noted token that is now invalid is not added again.
- **Cost.** Such a block or policy stays even if the tail has lifted it.
- **Test.** `scenarios/upgrade-late-tail-voids-later-settings`, which fails without the fix.
