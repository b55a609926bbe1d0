# A dropped epoch blocked a pair after a key rotation

- **Found by** an independent test of [the fix for dropped epochs](dropped-epoch-blocks-later-messages.md).
- **Symptom.** A new message waited for 54 s of a 60 s timeout.
- **Cause.** If the recipient's key had changed, the sender asked only about the key, which was still held.
- **Fix.** The two questions are independent. A new verdict, epoch dropped, tells the sender which reason to report.
- **Cost.** Two queries for such a repetition, because an earlier version discards one that names an epoch.
- **Test.** `meshtest/timing.TestMessageOfADroppedEpochDoesNotBlockItsPair`, which fails without the fix.
