# A recreation after a lost rebalance joined the former owner's mailbox without a warning

- **Found by** the [random test on processes](../../owners-in-late-tails.md#random-runs-on-processes), with two shards.
- **Symptom.** One loss took a rebalance, and a recreation on the new shard. `quarantine apply` added the next owner's messages and tokens to the revived copy on the former shard.
- **Cause.** A successor counted as the same account, because a replacement prepares its predecessor's mailbox. Only a log that has the predecessor derives one, and this one had lost it.
- **Fix.** A sibling's creation is another's unless the served copy has the stamp of that replacement. Its messages then cause the warning, and without one its tokens are omitted.
- **Considered.** A replacement from the sibling's tail needs the end of the former creation as a generation of the served log, and two shards' generations have no order.
- **Cost.** None. The former owner's mailbox stays until the operator deletes the account.
- **Test.** `meshtest.TestQuarantineWarnsOfARecreationAfterALostRebalance` fails without the fix.
