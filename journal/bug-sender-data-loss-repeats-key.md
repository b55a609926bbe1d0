# A repeated key was seen twice after its sender's data loss

- **Found by** an independent check of clients' records under load.
- **Symptom.** After `accept-data-loss` on the sender's relay, a repeated idempotency key gave a healthy recipient a second copy, with no `data_loss` event.
- **Cause.** The lost run's floor had released the ID, and the recipient compared only [a later lineage](bug-recreated-account-sees-duplicate.md) with the fingerprints.
- **Fix.** A later incarnation is compared with them too. The format is unchanged. Rewinding a forged floor drops the pair's fingerprints, since some may be of forged IDs.
- **Cost and limits.** The recipient cannot tell a data loss from a restart. So after any restart of the sender, each message scans up to 65,536 fingerprints until they expire or are displaced, which was not measured. An expired key that is reused with the same recipient and content then also counts as a repetition while its fingerprint stays, as the pair's last IDs already did. A key older than a pair's latest 65,536 is not recognised.
- **Test.** `scenarios/sender-data-loss-repeats-key`, which fails without the fix.
