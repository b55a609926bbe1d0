# A late tail revived a deleted account

- **Found by** an independent test of the account fixes.
- **Symptom.** An account that was deleted after the loss read and sent again, and a replaced account's token opened its successor.
- **Cause.** The tail counted as newer than the log, although commands had followed the loss.
- **Fix.** Each command that changes an account's keys or home records that it followed the loss, and the tail then decides nothing. Where the loss was not known at the time, the tail replaces a lineage only if it records that lineage's end. Several replicas can supply one tail in different lengths, so homes are ranked by content and not by arrival.
- **Cost.** One more record for each account at a loss, and for each such command.
- **Test.** `scenarios/late-tail-revives-deleted-account`.
