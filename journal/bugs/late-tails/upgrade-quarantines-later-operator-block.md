# A late list lifted an operator's block that dc4c931b had confirmed since the loss

- **Found by** an independent test of the fix for [late operator blocks](late-tail-drops-operator-blocks.md), which caused it.
- **Symptom.** dc4c931b accepted a loss and then blocked a sender. After the upgrade and the tail's return, the quarantine listed an unblocking.
- **Cause.** Only an entry marks a choice since the loss, and dc4c931b wrote none.
- **Fix.** When it reports a loss, the relay writes a decided entry for each sender that is blocked then. A late list lifts no block without an entry.
- **Considered.** Comparing consecutive late lists cannot show an unblocking in the first lost record.
- **Cost.** A loss appends up to 2,000 entries for each shard. No record changes. If dc4c931b accepted the loss, a lost unblocking is dropped, as in that release,
  and a lost block is listed even if that release has unblocked the sender since. No log tells those histories apart.
- **Test.** `delivery.TestLateListLiftsOnlyAnOperatorBlockFromBeforeTheLoss` fails without the fix.
