# An exported account's converted expiry was not recorded

- **Found by** an independent test of the fixes of deadlines.
- **Symptom.** After a reboot, and a restart with the clock 30 s behind, the old home's notice came 30 s late.
- **Cause.** Only the messages of served accounts had their conversion recorded.
- **Fix.** The [record of the clocks](../storage/reboot-exhausts-full-disk-reserve.md) covers every pending message in the log.
- **Cost.** None.
- **Test.** `scenarios/transit-restart-after-reboot-trusts-calendar`.
