# A repeated key was seen twice after its sender's data loss

- **Found by** an independent check of clients' records under load.
- **Symptom.** After `accept-data-loss` on the sender's relay, a repeated idempotency key gave a healthy recipient a second copy, with no `data_loss` event.
- **Cause.** The lost run's floor had released the ID, and the recipient compared only [a later lineage](bug-recreated-account-sees-duplicate.md) with the fingerprints.
- **Open.** An attempt compared a later incarnation with them too, and passed the script. It was undone, because it [lost messages after a plain restart](bug-restart-drops-message-of-expired-key.md).
  It also failed if the lost records had a higher move counter, since the recipient then rewinds the pair. What is left to try is a flag in which the sender states that it has lost keys; its cost is a change of the protocol.
- **Test.** `scenarios/sender-data-loss-repeats-key` and `scenarios/data-loss-after-move-repeats-key` are expected failures.
