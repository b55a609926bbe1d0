# A rerun of send reported a failed message as pending

- **Found by** an independent test of the clients and connectors.
- **Symptom.** With the same `--idempotency-key`, it printed `pending` and exited with 0 for a message that had failed for good.
- **Cause.** A relay confirms a repetition with 202 in any state, and the command took every 202 for a new message.
- **Fix.** With a key, the command asks for the status, which costs one request. It exits with 1 if the relay has stopped trying, or gives no status within `--timeout`.
- **Test.** `TestCommandsReportTheFailureOfACancelledMessage`, which fails without the fix.
