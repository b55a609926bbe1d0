# Commands timed out while a start verified a large log

- **Found by** a review of the operator's commands, and reproduced with a file lease that delays the log by 35 s.
- **Symptom.** `account create` and `accept-data-loss` ended with "context deadline exceeded". By reading, so did `rotate-key`, `account enrolment` and `confirm-first-start`.
- **Cause.** They wait for the verification, but the client's timeout and the relay's write deadline were 30 s.
- **Fix.** The client waits for as long as the relay answers `/healthz`, as for an import, and the relay allows these responses a day. An account command that was abandoned during the wait does not run.
- **Cost.** One probe every 5 s. A command waits until it is interrupted if the disk never answers.
- **Test.** `scenarios/commands-time-out-behind-log-verification`, which fails without the fix.
