# An event stream labelled two accounts' messages with one handle

- **Found by** an independent test of the clients and connectors.
- **Symptom.** A handle passed to an account of another shard, and the stream subscribed to it again. The former holder's messages went on arriving under that handle.
- **Cause.** A subscription replaced only one on its own shard.
- **Fix.** A subscription first ends any of its name on the other shards, and waits until that one's last events are written. All commands of a round for one name go to one shard.
- **Cost.** Once an epoch or an account's placement has changed during a stream, a round with a `subscribe` or `unsubscribe` takes each other shard's mutex once more.
- **Test.** `meshtest.TestSubscriptionToAPassedHandleReplacesThatOfItsFormerHolder`, which fails without the fix.
