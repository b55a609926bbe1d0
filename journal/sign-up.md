# Sign-up from a pool, with tokens as its only state

## The problem

With 2,000,000 accounts, a new account received its first message 373 s after `account create`: 71 s of import and 300 s of lead time, plus up to
600 s for the timer. It also needed the admin token. The target is 10 s, so no epoch can be on the path.

## Certificate or pool

| | A publisher's certificate | A pool |
|---|---|---|
| How | The publishers sign one enrolment at once, and the account attaches that to its messages. | The publishers list accounts before anyone owns them. |
| Address | An account outside the snapshot has none. It would borrow one, and the ring, the claims and the route tables all index accounts by the snapshot. | It has one, and its ring links exist. |
| Protocol | A new field of requests and claims, a second source of keys in every epoch, an expiry and a revocation | None |
| Publishers | A majority of their keys is online for each sign-up, or a new delegated key is. | They stay offline between epochs. |
| An account that is in the graph without a key | Works at once. | Its sends wait for an epoch, and nobody can send to it. |
| The handle | At once | Provisional for one epoch, and another relay's user may get it first. |

The last two rows are what the pool costs. I did not build the certificate: the first two rows put it into the overlay's and the recipient's rules for keys.

## Where the pool's state lives

An account must not go to two people after a restore, and a relay that has lost records cannot know which it has handed out. A table of pool accounts and
one of invitations would each need rules for late tails, accepted losses, moves and rebalancing. Tokens already have those, and a model of them: wherever
records may be missing, all become void. So the state is entries in the account's tokens that no bearer token matches. No record kind was added.

- **An invitation names its account.** Issuing it takes the account, so "no invitation twice" and "no account twice" are one check in one step of one shard.
  Revoking the entry returns the account to the pool.
- **The free marker is a MAC under the relay's key.** With a public marker, an owner could import an account whose private key they keep, and a newcomer would get it.
- **The order of records** is: end the marker, add the owner's token, set the handle, end the invitation. After a crash between any two, the account is not free.
- **A repetition needs the client's own token.** I first wanted to derive the token from the invitation, so that `{handle, invite}` could be repeated. Anyone who later
  found the invitation, as in a mailbox, would then have had the account.
- **A listed account without a key** may be on another shard or machine. Its invitation is first reserved for that request, then the account is created, and then the
  invitation ends. A refusal releases it; an unknown outcome does not.
- **A relay has no pool until its first invitation.** 32 accounts on each of 40,000 relays would have added 1,280,000 to the graph.

After a data loss the whole pool is void and stays in the graph, unused. So do the free accounts of an adopted relay. I accepted that waste.

## Publishers

A relay's requests are untrusted, so each row proves itself. A pooled ID is derived from its first key, which keeps a relay from taking the ID of a future account.
Its last 6 bytes are a check on the others. Without them, `graph import` could not tell a sign-up from an account that the export has dropped, and would have removed
every new user at the next import, below the 10% that the shrink check notices. Recognising it by its key fails after `rotate-key`.

The publishers learn which relay asked for which accounts. The snapshot does not say: new accounts are ordered by ID, and the ID names no relay.

## Sends that wait

An enrolment outlasts a message's 265 s, so the send of an account without a key gets `auto_retry`. Such a message moves to the active epoch only after its notice.
This one could never be sealed in its own, so it moves as soon as an epoch has the key, and is `delivered` without a `failed` before it.

## Applying changes

`graph.Editor` writes the revision directly. A property test shows that its bytes are those of a full import for 1,208 random epochs, across a new base.
With 2,000,000 accounts and 60 M follows, on 4 idle cores:

| Command | Time | Peak memory |
|---|---|---|
| `graph import --previous` | 42 s, one run | 4.0 GiB |
| `graph apply`, 1,000 follows and 10 accounts | 2.0, 2.2 and 2.2 s | 1.3 GiB, mostly the mapped files |
| `graph apply`, 600,000 follows and 6,000 accounts | 5.5, 5.7 and 6.1 s | 1.5 GiB |
| `graph apply`, the 40th revision of 10,000 follows | 5.3 s, one run | |

The first 2 s check and rewrite the 647 MB file. Every revision so far is checked twice, so a long history costs what it costs `epoch sign`.

A skipped enrolment row may be the record that replaced a stolen key, which is why one used to stop the import. Freezing the account's key whenever a row is skipped
would let any user block another's rotation, by submitting a copy of their record. So the key is held only if the other rows do not account for the published one.

## Figures of a sign-up

On a test cluster of a group and two relays, on a busy machine, a sign-up with a ready invitation took 10 to 30 ms, and 20 to 530 ms until a message had passed each way.
A relay's first invitation took 3.1 s, with the epoch. A second relay's first took 19 s, because the cluster's publisher waited 20 s between epochs; a first pool now does not wait.

## In the simulator

Mesh tests had covered a crash at each step and two restores, but no random order of them. The simulator's operator now issues 4 to 11 invitations from a pool of 3, around the wipes, bit flips, restored
backups and rollbacks of that relay, a third of the time with three shards and a rebalance. Two applicants race for each, and a third comes a minute or two later. The publishers list what `ListRequests` returns.
An invitation's secret had to come from the coordinator's random source, or a seed would not replay.

The first 600 seeds passed, but so did a build that confirmed a sign-up before its commit: no crash fell into that window. One sign-up in eight is now followed at once by a power loss. That found a real defect
in 6 of 600 seeds. A sign-up that is repeated after a restart can meet an epoch from before its account's listing, and its response then lacked `requested_handle`. The request is now reported whatever the epoch lists.

With that, 600 seeds had 4,478 sign-ups and 6,890 interrupted commands, and no violation. Each of these defects was added alone, before that fix:

| Defect | Seeds of 60 that fail |
|---|---|
| An account with an invitation counts as free | 42 |
| The shard's step does not check the invitation again | 58 |
| An invitation is returned before its commit | 6 |
| A sign-up is confirmed before its commit | 13 |

Groups, accepted data losses and accounts that the graph lists without a key are still only in mesh tests.
