# cancel printed only "failed" for a message that then arrived

- **Found by** an independent test of the clients and connectors.
- **Symptom.** The output was the same for the deliveries `no` and `unknown`.
- **Cause.** The text had only the state and the ID.
- **Fix.** The command writes the reason and the delivery to standard error, as `send --wait` does. Standard output is unchanged.
- **Cost.** `cancel` has more output on standard error.
- **Test.** `TestCommandsReportTheFailureOfACancelledMessage`, which fails without the fix.
