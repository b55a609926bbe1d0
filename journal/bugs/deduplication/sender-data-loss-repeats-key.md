# A repeated key was seen twice after its sender's data loss

- **Found by** an independent check of clients' records under load.
- **Symptom.** After `accept-data-loss` on the sender's relay, a repeated idempotency key gave a healthy recipient a second copy, with no `data_loss` event.
- **Cause.** The lost run's floor had released the ID, and the recipient compared only [a later lineage](recreated-account-sees-duplicate.md) with the fingerprints. If the lost records had a higher move counter, the rewind of the pair also dropped the last IDs.
- **Fix.** An entry in the sender's history stands for its lost keys, and survives and expires as they would. A data loss, an import in the hour after it, a forced redirect and the reclaiming of a superseded copy write it. Sends then have a flag, and the recipient compares them with all IDs and fingerprints, which now have the time of their send. A match within `retention` is `delivered`. An older one may be a repetition after a long outage or an expired key, so it fails as `forgotten`; that also holds for a later lineage. A rewind keeps fingerprints.
- **Failed attempt.** Comparing every later incarnation with the fingerprints [lost messages after a plain restart](restart-drops-message-of-expired-key.md).
- **Cost.** A fingerprint takes 12 bytes instead of 8. Descriptors and the records of pairs and fingerprints have new fields. In the hour after a loss, each send with a key scans up to 65,536 fingerprints; the effect on throughput was not measured.
- **Test.** `meshtest.TestRepeatedKeysAddNoCopyAfterTheSendersDataLoss`, and `internal/delivery/lost_keys_test.go` for restarts, moves and compaction at both ends.
