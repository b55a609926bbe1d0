# A stalled log reader hung the relay

- **Found by** an independent test of the operator's tools.
- **Symptom.** With a full pipe as standard error, nothing was delivered and SIGTERM had no effect.
- **Cause.** Steps of the event loop wrote log lines synchronously.
- **Fix.** Both outputs go through a queue of 4,096 writes, the final error message included. Further lines are dropped and counted. Cost: an exit waits up to 2 s for each stalled output, and a kill can lose queued lines.
- **Test.** `scenarios/stalled-log-reader-hangs-relay`, which fails at 748df51.
