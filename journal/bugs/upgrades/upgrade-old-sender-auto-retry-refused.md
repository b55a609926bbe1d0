# A new account refused an earlier version's automatic retries

- **Found by** an independent test of [the fix for duplicates](upgrade-auto-retry-repeats.md), which caused it.
- **Symptom.** Messages with `auto_retry` that 748df51 saved ended as `forgotten` once their epoch was dropped, although their recipient was never created again.
- **Cause.** The recipient needed the epoch of its first request as evidence, and only 748df51 stored it.
- **Fix.** After each new epoch, a relay stores for each created account the first epoch that lists one of its keys. That needs no request, moves with the account, and is separate from `CompleteFrom`, which would have turned `no` into `forgotten`.
- **Cost.** One record of about 40 bytes for each account, and a pass over the accounts for each epoch.
- **Limit.** An account whose relay was offline from before its first listing until the message's epoch was dropped has no evidence. It gets the same inputs as one that replaced another key meanwhile, and refuses the message. No fix exists, since the message names no key: `scenarios/upgrade-offline-recipient-refuses-auto-retry` is an expected failure.
- **Test.** `scenarios/upgrade-old-sender-auto-retry-refused`.
