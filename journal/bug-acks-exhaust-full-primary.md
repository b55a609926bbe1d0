# Acknowledgements exhaust a full primary's room

- **Found by** an independent test of the reserve on replicas.
- **Symptom.** With the only replica's disk full, about 11,600 single acknowledgements stopped all commits. After a restart, reads got 503 until that disk had space.
- **Cause.** `sendReserve` announces the room of notices only, and `GetSpareRoom`, which admits acknowledgements, looks at the local disk only.
- **Fix.** None; the bug is open, and no attempt was made. The reserve frame should cover acknowledgements, and `GetSpareRoom` the primary.
- **Test.** `scenarios/acks-exhaust-full-primary`, an expected failure.
