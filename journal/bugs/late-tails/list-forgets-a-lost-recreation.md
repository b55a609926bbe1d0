# The quarantine forgot where a lost recreation had begun

- **Found by** the [random test on processes](../../owners-in-late-tails.md#random-runs-on-processes); earlier runs had shown it without a cause.
- **Symptom.** A tail returned after its account had moved away, and a second loss took the next creation. `quarantine apply` gave that the former one's blocks or messages, without a warning.
- **Cause.** The merge knew the next creation's first record, but the list inferred a boundary from the entries, which have only each creation's last. The former one's transfers follow its last record, and it may have no entry at all.
- **Fix.** The merge stores the boundary as a decided entry, unless the entries show it already.
- **Cost.** That entry, which an earlier release stores and ignores. If the first tail to return lacks the beginning of the next creation, that one's earlier settings are omitted too.
- **Test.** `meshtest.TestNextCreationGetsNothingThatATailLeftForAMovedOne` fails without the fix.
