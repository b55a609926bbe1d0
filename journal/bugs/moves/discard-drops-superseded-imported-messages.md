# `discard` deleted a superseded home's imported messages

- **Found by** an independent test of the fixes of superseded homes.
- **Symptom.** An unread message that had come with the import was destroyed, although the later home descended from a data loss and lacked it.
- **Cause.** The superseded home inferred that the later one had everything from earlier move counters.
- **Fix.** It hands over every unread message, and marks those. The receiver skips a marked one only if its own history has neither a data loss nor a forced redirect, which an export now records.
- **Cost.** Otherwise such a message is shown again, after a `data_loss` event, if it was acknowledged meanwhile.
- **Test.** `meshtest.TestSupersededHomeHandsOverTheMessagesOfItsImport`.
