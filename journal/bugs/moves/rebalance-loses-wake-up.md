# `rebalance` lost push wake-ups

- **Found by** an independent test of the connectors.
- **Symptom.** A device was not woken for a message that arrived just before its account moved between shards.
- **Cause.** Only a start looked for unacknowledged events.
- **Fix.** Every activation of an account does.
- **Cost.** After a move, a device can be woken again for an event that it has not acknowledged.
- **Test.** `meshtest.TestRebalanceLosesNoWakeUp`.
