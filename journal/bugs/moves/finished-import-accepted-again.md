# A finished import was accepted again

**Found by** an independent test of the operator's tools. A revoked token worked, and delivered messages missed the real home.

**Cause.** The import asked the first shard that knew the account.

**Fix.** It goes to the shard with the newest state, and is refused if any shard has seen the account leave since. An outdated copy that already exists is superseded, and `status` reports it; no test covers that case.

**Cost.** A lookup on each shard.

**Test.** `scenarios/finished-import-accepted-again`.
