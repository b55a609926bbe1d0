# A group that was restored from copies reported no loss

- **Found by** an independent check of dc4c931b.
- **Symptom.** After a restore of all three machines, revoked tokens worked again, no account got `data_loss`, and `accept-data-loss` was refused.
- **Cause.** `declare-restore` did not reach the group's logs, and a rejoin took the reports of voters that had lost the same records. Two empty disks beside one copy had the same effect.
- **Fix.** A member knows when it is [restored](../../restored-voters.md). Restored voters that are a quorum do not rejoin, and a forced recovery is then permitted.
- **What failed.** The first origin file lay beside the member's directory and held the directory's ID, which `tar` keeps when it unpacks over it.
- **Cost.** One file and one sync for each new member. If most voters of a shard are moved with `cp` and rebooted together, or two of three are wiped, the shard needs `accept-data-loss` even if nothing is missing.
- **Test.** `TestRestoredMajorityWaitsForAnAcceptedLoss` fails without it. `TestMachinesAreRestoredOneAtATimeWithoutLoss` and `group.TestEmptiedMajorityContinuesOnlyByForce` cover the rest.
