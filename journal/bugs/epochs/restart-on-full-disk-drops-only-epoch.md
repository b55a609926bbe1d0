# A restart on a full disk dropped the relay's only epoch

- **Found by** an independent test of the core.
- **Symptom.** A relay that had no room for `max_epochs` snapshots in a row refused every read and acknowledgement after a restart.
- **Cause.** Only the active epoch outlasts its retention, and at a start none is active. [The start's pin](restart-pins-expired-epochs.md) covers only the highest numbers. The limit on records could drop it too.
- **Fix.** While no epoch is active, neither rule removes one whose snapshot the relay had before the start. Such an epoch is also tried before a failed download is repeated.
- **Cost.** After a long stop, a relay can reload an expired epoch while it downloads the newest. Not measured.
- **Test.** `scenarios/restart-on-full-disk-drops-only-epoch`, which fails without the fix, and `TestRestartResumesTheOnlyCachedEpoch`.
