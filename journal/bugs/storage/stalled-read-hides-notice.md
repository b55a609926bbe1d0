# A device that blocked reads hid failure notices

- **Found by** a developer, as the limit of [the fix for blocked writes](stalled-disk-hides-notice.md).
- **Symptom.** While the device blocked reads, a `retry` or a returning replica stopped the whole relay, and one account's old events stopped its stream. No notice came within 45 s, for a timeout of 20 s.
- **Cause.** A step read single old records under the driver's mutex, and a stream ran each account's loads before its next batch.
- **Fix.** Such a read is preceded by `AwaitLoad`, which waits for at most a second, and fails at once while an earlier load is outstanding. It is separate from the read, so a timeout never counts as damage. A `retry` or history lookup then gets 503; a comparison of copies, a report and a statement are postponed. After a second, a stream continues without the accounts that wait for the disk.
- **Cost.** A step can still wait for one second in each stall, which is below the margins of notices and of the lease. A read that is merely that slow gives a 503 too.
- **Rejected.** A background load for each caller: a send that waits for its history lookup would be overtaken by the pair's next one.
- **Limit.** A cursor skips no event, so a client that has not read its own account's old events waits for the device. The handover of a superseded account and the merge of a late tail needed [another fix](stalled-read-of-handover-hides-notice.md).
- **Test.** `scenarios/stalled-read-hides-notice`, `scenarios/stalled-read-for-replica-hides-notice` and `scenarios/stalled-read-blocks-stream`.
