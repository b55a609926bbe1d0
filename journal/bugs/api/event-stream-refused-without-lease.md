# A relay without a lease refused the reads that would have shown a notice

- **Found by** an independent test of clients' records.
- **Symptom.** After a pause of 5 s, a cut-off relay answered 503 to `POST /v1/streams/events` and to ticket requests, and to polls whose notice lay behind 8,192 events. No notice arrived within 5 minutes.
- **Cause.** A pause may be a restore with memory, so it ends the lease. The exemption for notices named two routes, and searched a bounded number of events.
- **Fix.** One rule covers all reads: without a lease, an account's events are served only if the read would return a `failed` event. The mailbox answers that from its index. Tickets and streams show nothing by themselves, so they are granted. Each subscription is held, and each refusal of one deferred, until a renewal succeeds or it has such an event. Fewer readers see an old state than before: a filter without `failed`, a send-only WebSocket, and a new subscription on an open stream are no longer served.
- **Cost and limits.** A read waits at most 5 s for a renewal. From reading, the earlier 10 s of a relay that cannot commit equalled the Go client's timeout for opening a stream. A restored relay thus has 5 s to learn of the restore before it serves a read with a notice. The status of a message still needs the lease.
- **Rejected.** Exempting the stream as a whole, which would show the old state of all its accounts.
- **Test.** `meshtest/storage.TestStreamThatOpensWithoutALeaseShowsTheNoticeWithinFiveMinutes` and `meshtest/storage.TestEveryKindOfReadShowsTheNoticeAndNothingElseWithoutALease`, whose scripts failed at 748df51.
