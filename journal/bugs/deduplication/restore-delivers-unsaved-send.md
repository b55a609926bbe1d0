# A restore delivered an unsaved send

- **Found by** an independent check of [tentative forwarding](../../tentative-forwarding.md). [Its duplicate](restore-confirms-unsaved-send-twice.md) was fixed, and the arrival was made a bound.
- **Symptom.** Both relays stopped during a send and lost their disks. The message arrived, and its sender had neither a 202 nor a `sent` event.
- **Cause.** The recipient's replica had the tentative record, and a restore confirmed it because the lost disk might have had the confirmation.
- **Fix.** [A message leaves after its sender's commit](../../commits-in-sequence.md).
- **Cost.** One round trip to a replica for each message between single relays.
- **Test.** `meshtest.TestUnsavedSendNeverArrives` fails without the fix, in its case `lost disk`. It replaces the expected failure and `TestUnsavedSendThatALaterRestoreConfirmsIsSeenOnce`, which accepted the arrival.
