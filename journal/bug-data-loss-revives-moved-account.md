# Data loss revives moved account

After `accept-data-loss`, a former home serves an account that had moved.

- **Found by** an independent test of the operator’s tools.
- **Symptom.** After accept-data-loss, a former home confirms new local messages into its stale copy of a moved account. Trigger: the account moves after the backup. Expected: a delivered message is at its real home. CONTROL=1 omits the move.
- **Cause**, from reading. internal/delivery/hosting.go mergeListing serves the backup listing although the relay logged "another relay proved that it hosts an account". internal/delivery/dataloss.go:76 ignores KindHome in the late tail.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/data-loss-revives-moved-account`, an expected failure.
