# Handle and id reorder on stream

A stream reorders a pair whose lines mix handles and IDs.

- **Found by** an independent test.
- **Symptom.** Trigger: on one send stream, line "one" names the recipient by handle and gets 429. Line "two" names the same recipient by ID, without "resume". The client then resends both in order, as api.md says. Expected: "two" gets predecessor_refused, and the recipient sees one, two. Got: "two" is saved, and the recipient sees two, one. The 429 comes from messages_per_hour 3600. CONTROL=1 uses the handle in both lines.
- **Cause**, from reading. internal/api/submitter.go:230 hashes the text of `from` and `to` (suspended.go:22), and not the account IDs.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/handle-and-id-reorder-on-stream`, an expected failure.
