# A token in 10 ms, 80 ms from the replica

**Problem.** Creating an account or token should take under 10 ms with 600,000 hosted. An account does, because its key is synced in the keys directory and reaches the log
afterwards. A token waits for its commit: p50 84.8 ms and p99 93.4 ms at a round trip of 80 ms (real processes, 100 requests), against 2.1 ms with no delay.

A reply within 10 ms precedes any other machine's knowledge of the token. So either the token can be lost with that machine, or it must be valid without a record.

| Option | Why not |
|---|---|
| Reply after the local sync, or also write it to the keys directory | Most volunteers have both directories on one disk. Losing it within the round trip, or during any outage of the replicas, loses a confirmed token. |
| A token that proves itself, by a MAC under the account's key, with a committed list of revocations | Every former home could issue tokens for ever. |
| The same under the relay's key, with a counter: the next token is valid before it is recorded | It loses none and revives none, and is fast. But after a restore, a token can be valid that no list shows. "Revoke every token" then leaves a way in, and an export leaves the token behind. Issuing that number again gives two devices one token. |
| Commit a spare token for each account in advance | The same unlisted token, and 600,000 records. |

None was built. Each trades a guarantee about a credential for 80 ms of a request that is made once for each device. Requests for different accounts share their commits, and the time does
not depend on the number of accounts, which was the fault behind the target.

The first token and key of a new account had the weakness of the first row. They now [wait for their commit](bugs/starts/created-account-lost-with-disk.md) too.
