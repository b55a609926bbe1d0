# All `data_loss` events had one ID

- **Found by** a developer, from a lead of an independent test of the operator's tools.
- **Symptom.** The `id` of every `data_loss` event was all zeros, so a client that ignores the IDs that it has seen missed a second loss.
- **Cause.** The event has no message, but the encoder wrote its message ID.
- **Fix.** The ID is a hash of the event's cursor. Omitting it would have broken clients that read `id` from every event. It costs one hash for each such event that is read.
- **Test.** `meshtest.TestEachDataLossHasItsOwnStableEventID`.
