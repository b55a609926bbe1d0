# The start after an upgrade showed an unsaved send

- **Found by** an independent test of [commits in sequence](../../commits-in-sequence.md), which caused it. No release has it.
- **Symptom.** A relay of dc4c931b was killed with a tentative message whose sender lost its disk. Started with the new program, it showed that message, which dc4c931b discards.
- **Cause.** The start confirmed every unresolved message, so that the evidence of a restore could be removed.
- **Fix.** That evidence is back. A start with all synced records discards the message, and shows the mailbox's later events once that is committed.
- **Cost.** About 60 lines that only an upgrade uses.
- **Test.** `delivery.TestIntactStartDiscardsTheTentativeMessagesOfAnEarlierRelease` fails without the fix.
