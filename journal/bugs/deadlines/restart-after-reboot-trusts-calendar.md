# After a reboot, a restart took the deadline from the calendar clock again

- **Found by** an independent test of [the fix for clock steps](clock-step-delays-notice.md).
- **Symptom.** A relay rebooted with a pending message, and then restarted with its clock 30 s behind. The notice came 30 s late.
- **Cause.** The start after the reboot converted the deadline in memory only. The record kept the former boot's expiry.
- **Fix.** That start appends the new expiry, and compaction copies it with the message. The same holds for a message that an earlier version saved.
- **Cost.** One record for each pending message at the first start of a boot, which [exhausted a full disk](../storage/reboot-exhausts-full-disk-reserve.md), and is now one for all.
- **Test.** `scenarios/restart-after-reboot-trusts-calendar`, and `TestDeadlineThatARebootHasConvertedSurvivesLaterRestarts`, with and without compaction.
