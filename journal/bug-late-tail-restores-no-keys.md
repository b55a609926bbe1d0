# Late tail restores no keys

Such records restore no keys.

- **Found by** an independent test of the operator’s tools.
- **Symptom.** A late tail restores neither the key nor the token of an account that is newer than the backup. Expected: its messages are readable (A3, D13). CONTROL=1 repeats the backup after the creation.
- **Cause**, from reading. internal/delivery/dataloss.go:76 ignores KindHome credentials; hosting.keyless is computed only in Recover.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/late-tail-restores-no-keys`, an expected failure.
