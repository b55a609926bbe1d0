# Only a command revokes a token

## Problem

A token that no client holds never acknowledges, so it retains its account's events for 30 days. The relay therefore
[wrote a marker](bugs/token-issue/killed-create-leaves-token.md) for each request in progress, and revoked the tokens of markers that a start found.
But a marker means only "this machine does not remember a response". A restore brings back a marker whose response was sent. Five later fixes moved
the markers to `/dev/shm` and weighed evidence of a rollback against them, and each broke the opposite history. Three scripts still failed: two
revoked an issued token, possibly an account's only one, and one kept the token of a response that the network lost.

## Options

| Option | Result |
|---|---|
| More evidence about markers | Impossible: with a restored memory and no later commit, the two histories have the same bytes everywhere. |
| A token is provisional until its first use | Not built. A token that is stored for a spare device would expire, which is again a revocation by a guess. |
| An idempotency key on the `POST` | Not built. The relay would have to store or derive the secret to return it twice, and it stores only hashes. |
| The client sends the secret | Not built. The relay could check its format, but an operator or another device could not add a token without seeing it. |
| **The client generates the secret, and `PUT`s its hash** | Chosen. A repetition is the same request, so nobody has to know whether a response arrived. |

`account create` takes the hash too, and succeeds without a change if that token already opens the account. The Go client repeats for 45 s, but only
once an attempt may have been stored, so a relay that is down still fails a command at once.

## What a chosen hash makes possible

A generated hash was always new and random. A client's is neither, which the first sketch overlooked.

| Request | Danger | Answer |
|---|---|---|
| A late repetition after a revocation | It revives the token. | 409, as long as the account remembers the revocation |
| A repetition after a rename, or at the limit of tokens | It undoes the rename, or fails although it succeeded. | 200 without a change |
| A hash that starts like another account's token ID | It replaces that token's entry in the shard's index, so `whoami` gives 401. | 409 |
| One secret for two accounts | Each holder opens both. | 409 on the same shard, and for the operator on any |
| The hash of an unset shell variable | A token that nobody can use | 400 |

## Gain and cost

It removes 149 lines of markers, the revocation of unissued tokens, and one flag of recovery. It adds about 200 for the two requests and the client.
No crash or restore can revoke a token.

**The bound that remains.** A client of the `POST`, or a process that dies between generating a secret and storing it, can leave a token that nobody holds.
That is safe: nobody can use it, it deletes nothing, it is listed, and it is dormant after 30 days. Before, the relay removed some of those.

**Tests.** `TestRepeatedTokenRequestAddsExactlyOneTokenAcrossCrashes` crashes the engine at seeded moments of 100 requests.
`scenarios/repeated-token-request-leaves-one-token` kills a real relay during each of the three commands, with and without its data.

## Independent check

| Attempt | Result |
|---|---|
| A token is revoked, its account moves, and its `PUT` is repeated, as by an application that stores the secret and repeats the request at each start | **The revoked token was valid again.** An export listed only the tokens that an account held, which was enough while no hash could recur. It now carries the revocations, in records that every importer already reads. See `TestRevokedTokenHashIsRefusedAfterAMove`. An export of an earlier release still lacks them. |
| A partition starts at 24 moments of `account create`. The request is repeated, the relay loses its data and gets an older keys backup, and it is repeated again. | No confirmed key was lost, and each account had one token. |
| One secret is registered for two accounts on two relays, and one moves to the other's relay | It opens both, as registered. Neither relay could have refused the second `PUT`. `whoami` gave 401 once one account had revoked the secret, although it still opened the other; that is [fixed](bugs/token-issue/shared-secret-hides-its-account.md). |
