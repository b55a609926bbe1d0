# One lost shard kept the others' tokens void

- **Found by** an independent check of dc4c931b.
- **Symptom.** `account list` and `account token reissue --all` failed for good, and `group join` never returned.
- **Cause.** The list needed every shard, and commands waited for the end of every outage.
- **Fix.** With `partial=true`, a page omits and names the shards that have an outage. `account list` warns, and `reissue --all` serves the rest before it fails. `--json` and other callers still get all accounts or an error. Commands do not wait for a shard without a copy.
- **Cost.** A query parameter and a response field. While a shard is lost, a void token gets 401 from the shard of the account that a request names. `whoami` names none, and gets 503, because the secret could also open an account of that shard.
- **Test.** `TestLostShardStopsNoOtherAndReturnsWithALateSurvivor` fails without it.
