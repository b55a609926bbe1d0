# An unnoticed rollback lost a delivered message

- **Found by** the developer of [tentative forwarding](../../tentative-forwarding.md), who made it a bound. A review of dc4c931b listed it as a loss from one failed disk.
- **Symptom.** A relay lost power just after it had shown a message, and was rolled back to a snapshot from 40 ms earlier. The message was gone, and its sender had `delivered`.
- **Cause.** The confirmation was only on the local disk. Without it the log looked like that of a crash before the confirmation, and the start discarded the message.
- **Fix.** [A message leaves after its sender's commit](../../commits-in-sequence.md), and is shown after its recipient's.
- **Cost.** One round trip to a replica for each message between single relays.
- **Test.** `meshtest.TestUnnoticedRollbackLosesNoDeliveredMessage` fails without the fix. It has the faults and the timing of the former expected failure, but waits for `delivered` after the restart, since no receipt now leaves before.
