# A partitioned relay resolves a passed handle to its former account

- **Found by** a developer, as the limit of [the check of handles](bug-late-relay-resolves-handle-just-after-activation.md).
- **Symptom.** Two of six relays were cut off while an epoch swapped two handles. A message between them reached the handle's former account. A short pause that ended before the network returned did the same.
- **Cause.** No peer that they reach knows of the epoch.
- **Open.** They get the same inputs as when the other relays have crashed and publishing has stopped, and must then go on sending. After a pause, an answer could be required first, but a peer that was paused too gives it. A send to an ID is not affected.
- **Test.** `scenarios/partitioned-relay-resolves-passed-handle`, an expected failure, also with `VARIANT=pause`.
