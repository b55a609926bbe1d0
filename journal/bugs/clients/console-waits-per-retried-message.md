# The console waited for a long poll for each retried message

- **Found by** an independent test of [the fix for reused keys](../deduplication/console-mislabels-key-reused-during-request.md), which caused it.
- **Symptom.** Behind 30 retried messages, a failure showed after over 40 s.
- **Cause.** Statuses are checked one by one, and each with an unknown deadline waited for the open poll of 2 s.
- **Fix.** Such a status aborts the poll. The read that replaces it does not wait, and is never aborted.
- **Cost.** Over HTTP/1.1, each abort closes a connection.
- **Test.** `TestConsoleWaitsForNoLongPollBehindRetriedMessages`.
