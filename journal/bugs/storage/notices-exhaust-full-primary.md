# Notices and settings exhausted a full primary's room

- **Found by** an independent test of the [notices' reserve](notices-exhaust-full-disk-reserve.md).
- **Symptom.** About 22,000 messages expired while the disk of the sender's only replica was full. Acknowledgements then got 503, and a restart served no read. Thousands of changes of a setting did the same.
- **Cause.** Only the owner allocated the reserve, and settings checked only the owner's disk.
- **Fix.** The owner tells its replicas the size of the due notices whenever that has changed by over 256 KiB. Each keeps that allocated, up to half of its room for the log. Settings and denials leave the primary the notices' room and 128 KiB.
- **Cost.** Up to 696 bytes of each replica's disk for a pending message, and a new frame. A replica of an earlier release counts that as malformed and allocates nothing. Acknowledgements got their reserve [later](acks-exhaust-full-primary.md).
- **Test.** `meshtest/storage.TestNoticesOfAdmittedMessagesFitOnAFullDisk` and `meshtest/storage.TestSettingsAndDenialsLeaveSpaceForAcknowledgementsAndAStart`, which fail without the fix.
