# Cancelled messages throttled a backlog

- **Found by** an independent test of [key bindings](../deduplication/restart-drops-untransmitted-auto-retries.md), which caused it.
- **Symptom.** A backlog with 500 cancelled automatic retries drained so slowly that a new message to its reachable recipient failed.
- **Cause.** The window stopped at each cancelled message to wait for a key binding, which only pending messages get.
- **Fix.** Only a pending message waits for a binding.
- **Cost.** None.
- **Test.** `scenarios/cancelled-messages-throttle-backlog`.
