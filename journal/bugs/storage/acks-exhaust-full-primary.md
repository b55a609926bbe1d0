# Acknowledgements exhaust a full primary's room

- **Found by** an independent test of the reserve on replicas.
- **Symptom.** With the only replica's disk full, about 11,600 single acknowledgements stopped all commits. After a restart, reads got 503 until that disk had space.
- **Cause.** `sendReserve` announces the room of notices only, and `GetSpareRoom`, which admits acknowledgements, looks at the local disk only.
- **Fix.** The reserve frame covers acknowledgements. Messages and settings leave them that room on the primary, and they leave the notices' and the starts' room on the member that has the most. Compaction leaves it only once the primary's capacity is under half of the log: under a mere quota, its trim returns more than its copies take.
- **Cost.** Up to 16 MiB more of each replica's disk for a log.
- **Test.** `meshtest/storage.TestEachEventCanBeAcknowledgedSinglyOnAFullDisk`. All 25,203 acknowledgements now succeed.
