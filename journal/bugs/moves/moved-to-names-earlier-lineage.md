# `moved_to` named the relay of an earlier lineage

- **Found by** a review of the fixes of moves and data losses.
- **Symptom.** For an account that was created again on another shard after a data loss, and then moved, the old home answered 401, and after a restart named the first account's destination.
- **Cause.** The relay chose among its shards by move counter, which does not order two lineages.
- **Fix.** A discard or a deletion also replaces the destination in the other shards' logs, so that they agree. See also [the revived account](../late-tails/late-tail-revives-account-of-other-shard.md).
- **Cost.** A discard or a deletion also writes to the logs of the other shards. Its time was not measured.
- **Test.** `scenarios/moved-to-names-earlier-lineage`.
