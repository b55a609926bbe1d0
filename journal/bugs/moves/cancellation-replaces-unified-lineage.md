# After a lost recreation, a cancellation failed an earlier message

- **Found by** an independent review of the fix of [lost recreations](../late-tails/lost-recreation-fails-sends.md).
- **Symptom.** A message waited for a full mailbox, and one of the next epoch was cancelled. The first never arrived.
- **Cause.** The cancel request replaced the pair's lineage, after which messages of the earlier epoch are `forgotten`.
- **Fix.** A selective cancel request, which implies an earlier pending message, replaces no lineage.
- **Cost.** The cancelled message stays `unknown`, as `forgotten`, also after a real recreation if no later message has reached the pair.
- **Test.** `TestCancellationAfterALostRecreationFailsNoEarlierMessage`; not run on real processes.
