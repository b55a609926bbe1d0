# A new shard counted as a restore, so a kill left an unissued token

Superseded: [the markers are gone](../../token-issue.md), with the scripts that needed them.

- **Found by** an independent test of the fix for token markers after a rollback, which caused it.
- **Symptom.** A relay was killed while its second shard started and a token request awaited its commit. The token stayed.
- **Cause.** A shard's first recovery has no log and no stamp, which is also the evidence of a restore.
- **Fix.** An added shard counts only if it has fetched records.
- **Cost.** None known.
- **Test.** `scenarios/new-shard-keeps-unissued-token`.
