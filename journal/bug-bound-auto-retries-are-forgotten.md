# Bound automatic retries that never arrived end as forgotten

- **Found by** independent tests of [key bindings](bug-restart-drops-untransmitted-auto-retries.md) and of clients' records.
- **Symptom.** A recipient was created again, and messages with `auto_retry` that it never had ended as `forgotten`: 816 and 1,000 of 1,000 behind a full mailbox, and 256 and 382 of 600 after a clean restart of their sender.
- **Cause.** A transmitted message keeps its key, even if it was deferred. A replayed binding counts as a transmission, and a shutdown unbinds nothing.
- **Open.** For a message in flight, the sender gets the same inputs whether the request or the receipt was lost, and the only record is lost with the key. After a crash, the log does not say which bound messages left.
- **Not attempted.** Unbinding at a clean shutdown or an export. Unbinding after a deferral, which is safe only if no delayed copy can still be accepted.
- **Test.** `scenarios/full-mailbox-keeps-auto-retries-bound`, an expected failure.
