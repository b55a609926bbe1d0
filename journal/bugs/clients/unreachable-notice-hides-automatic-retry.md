# A client's own failure notice hid the automatic retry

- **Found by** an independent test of the clients and connectors.
- **Symptom.** With its relay down at the deadline, `send --wait --auto-retry` or a `Follower` reported a final failure. A user who sent the text again had it seen twice.
- **Cause.** Both built the `relay_unreachable` notice without regard to `auto_retry`.
- **Fix.** The notice has `retry_until`, at the default 7 days after the deadline. A client that only retries or repeats a message cannot know that it has `auto_retry`; its notice says `delivery: unknown`, and the relay's own follows.
- **Cost.** The notice's `retry_until` is wrong for a relay whose retry period is not the default.
- **Test.** `TestNoticesOfAnUnreachableRelayReportTheAutomaticRetry`, which fails without the fix.
