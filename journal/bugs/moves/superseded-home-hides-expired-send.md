# A superseded home hid the notice of an expired send

- **Found by** an independent test of the fixes of superseded homes.
- **Symptom.** If that home returned after a send's deadline, the message had no outcome anywhere until `discard`.
- **Cause.** It failed the send at its start, before it heard of the later home, and only pending sends were handed over at once.
- **Fix.** Every undelivered send that was saved there is handed over at once, as it would be at `discard`.
- **Cost.** A notice that the client had read is given again, after a `data_loss` event. A former home that misuses the key is also sent the failed messages that are still retained.
- **Test.** `meshtest.TestSupersededHomeHandsOverASendThatExpiredWhileItWasDown`.
