# The TypeScript client gave no notice after a restarted `follow` or a corrected calendar

- **Found by** an independent test of the clients at 2edab1ba.
- **Symptom.** With the relay down at a deadline, no `failed` event came if `follow` had been called just after the abort of an earlier call. For a retry whose deadline was of a calendar that had been an hour fast, it came an hour late.
- **Cause.** The aborted call stopped the tracker after the new one had started it. And the tracker lacked the Go client's limit on the time to a deadline.
- **Fix.** Only the latest call stops the tracker, and a deadline counts as at most 270 s away. The guide's example now follows before it sends, since only such sends are tracked.
- **Test.** "a follow that starts before an aborted one has returned…" and "…for a deadline of a clock that was fast" in `client-ts`. Both fail without the fix.
