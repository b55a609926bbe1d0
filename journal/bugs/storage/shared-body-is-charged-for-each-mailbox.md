# A shared body was charged for each mailbox

- **Found by** an independent check of dc4c931b.
- **Symptom.** 20 MB of unread messages to 256 accounts counted as over 5 GB. That shrank every account's share, and made compaction see more live bytes than the log had.
- **Cause.** The total was the sum of the accounts' charges, each of which has its events whole.
- **Fix.** The state counts the entries that refer to each shared part of 256 bytes or more, and the total has a part once. An account's own share still counts its events whole, as its export and its history store them.
- **Rejected.** Charging each event a fraction. Once the other recipients have acknowledged, the last one would hold the body almost for free.
- **Cost.** An entry of a map for each such unread event, and 35 or 53 bytes in each checkpoint. Those are a new kind of record, in version 4. Until all machines of a group read it, and for the events of an earlier checkpoint, a start charges as before.
- **Test.** `delivery.TestSharedContentIsChargedOnceAlsoAfterACheckpoint`, which fails without the fix, and without the new record.
