# A superseded home's pending sends got no notice

- **Found by** an independent test of the fixes of superseded homes.
- **Symptom.** A saved message had no outcome anywhere until the operator ran `discard`.
- **Cause.** Its timers stopped with the supersession.
- **Fix.** Pending sends are handed over at once, and the later home fails and settles them. Giving the notices at the superseded home was rejected: its client has left, and the read would expose the mailbox to tokens that the later home has revoked.
- **Cost.** A former home that misuses the key is sent the pending messages.
- **Test.** `meshtest.TestSupersededHomeHandsOverAPendingSend`.
