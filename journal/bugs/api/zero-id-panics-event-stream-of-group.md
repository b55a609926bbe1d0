# A subscription of the zero ID broke a group's event stream

- **Found by** an independent check of dc4c931b.
- **Symptom.** Subscribing the ID of 32 zeros panicked the handler, which ended the stream's other subscriptions.
- **Cause.** `routeCommand` assumed that every ID has a shard, but zero stands for an unknown name.
- **Fix.** Any name without a shard goes to the stream's own, which refuses it. Sends and acknowledgements already did that.
- **Cost.** None.
- **Test.** `meshtest.TestSubscriptionOfTheZeroIDEndsNoOther`, which fails without the fix.
