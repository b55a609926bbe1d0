# An account's second copy was served once the first had moved

- **Found by** a review of the fixes of moves and data losses.
- **Symptom.** After the discard and a restart, the old home answered 401 to the moved account's token, and 200 to that of the replaced account. The reported timeout of `retire` was not reproduced: it exported the replaced account as if it were current.
- **Cause.** A copy with keys outranked a discarded one of another lineage.
- **Fix.** The discard supersedes every other shard's copy, which `account list` then shows until it is discarded or deleted too.
- **Cost.** The new home lacks that copy's key, so its unread messages cannot be handed over. `rotate-key` serves it again, and `delete --force` drops it.
- **Test.** `meshtest.TestSecondCopyIsNotServedAfterTheFirstHasMoved`.
