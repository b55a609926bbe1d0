# Full fault tests time out

Two fault tests time out with `-full`.

- **Found by** an independent test.
- **Symptom.** With `-full`, `TestHotRecipientDies` and `TestRelayIsNotReadyOutsideTheNetworksEpoch` time out (one run, on a busy machine). They may be outdated: the first awaits a counter that was split, and the second's delay equals the lead. The other 32 pass; `TestFullDisk` was not run.
- **Cause**, from reading. Not known.
- **Fix.** None; the bug is open.
- **Test.** There is no expected-failure test.
