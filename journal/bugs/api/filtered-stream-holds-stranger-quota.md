# A filtered stream left up to 63 events unacknowledged

- **Found by** an independent test of the clients and connectors.
- **Symptom.** With a `stranger_quota` of 20, a stranger's 21st message failed as `mailbox_full`, although every device acknowledged every cursor that it got.
- **Cause.** A checkpoint followed only 64 omitted events.
- **Fix.** It also follows any omitted event within a second, unless an event does. The initial cursor does not count as one. A `Follower` that has seen only checkpoints still [recovers from an expired cursor](../clients/initial-cursor-expires-follower.md); a second script for that bug acknowledges while the `Follower` is disconnected.
- **Cost.** At most one more line a second for each account whose last event was omitted.
- **Rejected.** A checkpoint after every run that ends with an omitted event, which could cost as many writes as no filter.
- **Test.** `meshtest.TestFilteredStreamThatAcknowledgesHoldsNoQuota`, which fails without the fix.
