# A relay with a stalled disk said that it was ready

- **Found by** an independent test of [the fix for stalled disks](stalled-disk-hides-notice.md).
- **Symptom.** With its data directory frozen for 50 s, a relay saved nothing, passed `/readyz` and named no problem. With its keys directory frozen, it blamed its replicas.
- **Cause.** Readiness measured only how long synced records had waited for their commit.
- **Fix.** A local write that takes over 10 s ends readiness, with the disk as the cause. The admission of sends is unchanged. It costs a comparison for each step.
- **Test.** `meshtest/storage.TestStalledDiskIsReportedAndHidesNoNotice`.
