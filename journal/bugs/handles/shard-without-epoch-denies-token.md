# A shard without an epoch let a valid token be denied

- **Found by** the independent record of f6f3d538, in its run with simultaneous faults on all machines of a group: 4 requests of one account.
- **Symptom.** A request named its account by a former handle, with a valid token, and got 401 instead of 403 or 503. A client follows a rename after 403, and signs out after 401.
- **Cause.** The shard that lacks the token asks the others. The account's own had a new leader without an active epoch, and answered `ErrNoEpoch`. `shardRefusal.mergeAnswer` ignored that answer, where a shard that does not answer at all makes the refusal temporary.
- **Fix.** A shard that has no epoch, or is recovering, counts as one that does not answer. On real processes, 180 such requests got 401 before, and none after.
- **Test.** `meshtest.TestShardWithoutAnEpochCausesNoDenialAtAnother`, which gets 401 without the fix.
- **Not examined.** The shards of a single relay ignore such an answer too, if one of them can lack the epoch while another has it.
