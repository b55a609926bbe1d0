# Failure notices exhausted a full disk's reserve

- **Found by** an independent test of the fixes of deadlines; the variants by reading.
- **Symptom.** 12,000 messages expired on a full disk. Acknowledgements then got 503, and a restart served no read. Thousands of changes of a setting did the same.
- **Cause.** The allocated reserve had a fixed size, and only messages and compaction were kept out of it.
- **Fix.** The log keeps 232 bytes allocated for each event that an outcome can still cause, and 128 for the acknowledgement of each event, up to 16 MiB of those. Clients' settings, and the commit that confirms a denial, are refused before they use that. Acknowledgements are refused before they use the room of the notices, or the last 64 KiB, which are for starts, revocations and deletions.
- **Cost.** By those sizes, 848 bytes of disk for a pending message, and 1,208 with `auto_retry`. Once only the reserve is left, a request that would get 401 or 404 gets 503.
- **Test.** `meshtest/storage.TestNoticesOfAdmittedMessagesFitOnAFullDisk` and `meshtest/storage.TestSettingsAndDenialsLeaveSpaceForAcknowledgementsAndAStart`.
