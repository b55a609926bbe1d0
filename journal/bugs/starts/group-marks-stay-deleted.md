# A group never restored its deleted marks

- **Found by** a design review of dc4c931b.
- **Symptom.** After `/dev/shm` was emptied, restarting one process beside a dead machine stopped every shard.
- **Cause.** A member kept writing to the unlinked file. The single relay's repair covered only its own marks.
- **Fix.** `volatileMarks` opens and repairs both kinds. A member's mark is also repaired when its process stops.
- **Cost.** None. A kill within 5 s of the deletion still counts as a reboot, which is safe.
- **Test.** `meshtest.TestProcessRestartsBesideADeadMachineAfterItsMarksWereDeleted` fails without it.
