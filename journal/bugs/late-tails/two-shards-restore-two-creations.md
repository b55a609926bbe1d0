# Two shards restored two creations into one mailbox without a warning

- **Found by** the [random test on processes](../../owners-in-late-tails.md#random-runs-on-processes), at e187379c with two shards.
- **Symptom.** Two losses each hid a creation, on different shards. The list had two lines without a warning, and `quarantine apply` gave one owner the other's messages.
- **Cause.** Each shard counted foreign messages against the served copy, and there was none until the same command had restored the first.
- **Fix.** If the shards' quarantines restore different creations, all their messages count, as within one log.
- **Cost.** None.
- **Test.** `meshtest.TestQuarantineWarnsOfTwoLostCreationsOnTwoShards` fails without the fix.
