# Addresses that stay where they are

Stability and route figures are from offline evaluation (`meshlab drift`), one seed each. "Hops" is the mean of 10,000 to 20,000
routes through converged tables of 10,000 relays, whose sampling error is about 0.01. "Account success" is `account_greedy_success`.
The generated graphs have 100,000 accounts unless a size is given. [revision-cost.md](revision-cost.md) is about storage and CPU time.

## The problem

Each epoch was embedded afresh. Spacing is by rank, so any change moved every angle, and on real graphs it selected another of many equally
good layouts ([embedding-quality.md](embedding-quality.md#stability) has the failed search for a cure within one embedding).

| Fresh embedding: adjacent pairs kept | Geometric | Communities | Preferential | Nostr | Slashdot |
|---|---|---|---|---|---|
| 10% of accounts change their follows | 17% | 4% | 4% | 29% | 38% |
| 0.1% do | 30% | 10% | 8% | 53% | 58% |

In all ten runs over 99.99% of the angles changed. At 2,000,000 accounts an epoch cost a real relay of 2d12b00 17.8 CPU-seconds, 617 MiB
and 713 MB of writes, before any relinking. A relay with 50 accounts carries 3.75 messages a second, so over 10 minutes that is 7,900 µs for each
message. The run of 40,000 relays paid only 102 µs beside its 4,528, because 160 relays shared each cache. A volunteer pays all of it.

The constraint: addresses must be a function of one snapshot, so that a newcomer needs nothing else and nobody has to be trusted for them.

## The shape of the snapshot

| Option | For | Against |
|---|---|---|
| Publishers ship the addresses | no computation on relays | relays could no longer check that nobody chose an account's neighbours |
| A base and the total difference since; changed accounts are placed against the base | the snapshot depends on only two exports, and a newcomer takes one step | The difference, and so its hash and placement, grows to most of the graph: 77% of the accounts after 144 epochs of 1%. Accounts are placed beside where their neighbours *were*, and a new account that follows only new ones has no anchor. |
| **A base and a chain of revisions** | each epoch costs its own change, anchors are current, and a hash chain verifies each part on arrival | a newcomer replays the chain; co-signers need the same previous snapshot; an error in one table persists |

Only the last was built. Its third drawback was not in the plan. A fresh embedding healed a flipped bit at the next epoch, and a chain keeps
it for a week. A relay now counts the peers that confirm or dispute its digest, and after losing that vote it starts again from the base.

Removed accounts stay as tombstones, with index and angle. The ring already had accounts that nobody hosts, so no other package had to change, and
indexes carry over.

Radii could have been frozen too, or refreshed lazily, which would have needed no state but the table. They stay exact because then one sentence
still defines them, and a test can compare them with a fresh embedding's. The price is the totals file, and 2 bytes an account in every patch.

## How an account is placed

The first version reused the last sweep of the base: two steps with the fitting lengths, one with the short routing lengths, and a random
offset of a quarter of the mean gap. All tables below are for 144 epochs of 1% change, with 0.2% sign-ups and 0.05% each of deletions, renames and
new keys. A relocation then also made a fifth of its new followees follow back, so that more than 1% of the accounts changed.

**How much gain a move needs.** In bits of mean log distance. "Never" places only new accounts.

| Gain | Geometric: hops, account success | Slashdot: hops, relay-level greedy success, account success |
|---|---|---|
| Fresh embedding | 2.446, 84% | 2.845, 99.85%, 61% |
| 0.25 | 2.462, 74% | 2.924, 98.1%, 38% |
| **0.5** | 2.464, 72% | 2.899, 98.6%, 39% |
| 1 | 2.465, 69% | 2.928, 98.5%, 33% |
| Never | 2.483, 45% | 2.921, 99.1%, 14% |

Two surprises. Hops hardly depend on the angles at all, because ring links and the many accounts of each relay do most of the work: even never
moving stays within 0.1. And on Slashdot, moving accounts made relay-level greedy routing *worse* than leaving them.

**Scatter.** The cause was that nothing spreads accounts after a revision. Movers piled up within a quarter gap of their hub, where their angles are
too close to outweigh any difference in radius. Slashdot, where a fresh embedding has 2.841 hops and 99.78%:

| Random offset, in mean gaps | Hops | Greedy success | Account success |
|---|---|---|---|
| 0.5 | 2.907 | 98.55% | 39% |
| 4 | 2.898 | 99.27% | 35% |
| 32 | 2.870 | 99.72% | 29% |
| **32, without the step with routing lengths** | 2.855 | 99.74% | 27% |
| A 16th, a quarter or all of the nearest neighbour's degree | 2.885, 2.876, 2.869 | 99.39, 99.67, 99.67% | 34, 29, 20% |

I expected the offset in proportion to the degree to win, and a constant did as well. The two measures of success pull in opposite directions. Relays
route as the first one does, so that decided. Account success is therefore well below a fresh embedding's after a day of heavy change, and only a
new base restores it.

**Which accounts are reviewed.** Slashdot again:

| Variant | Hops | Pairs kept in the worst epoch |
|---|---|---|
| Every account whose follows changed, and followees with a probability of their changed share | 2.855 | 95.9% |
| The same with one search step, not two | 2.868 | 95.9% |
| Everyone only with that probability | 2.856 | 96.4% |
| Only accounts whose follows changed | 2.866 | 96.8% |
| Those, and followees with at most 4 follows and followers | 2.859 | 95.6% |
| The same on a sample of 32 neighbours (b21b410) | 2.902 | 91.9% |
| **The same, with the probability for accounts whose follows changed** (b45168a) | 2.866 | 95.8% |
| That with a sample of 96 | 2.867 | 95.9% |
| That without followees | 2.875 | 97.5% |
| That with a gain of 1 bit; 1.5 bits | 2.868; 2.880 | 96.7%; 97.3% |
| Nobody moves | 2.896 | 99.6% |

b21b410 was a real mistake, which 40 epochs did not show. The share of moves kept rising, and account success ended at 3%. It reviewed a hub
whenever the hub changed one follow, on a sample of 32 of its thousands of neighbours, so my reading is that hubs wandered on noise and drew together.
Reviewing in proportion to the changed share ended that, and also made the work proportional to the revision.

Sparse followees gain little in hops. They stay because an account that signs up without follows would otherwise keep its random angle when others
follow it. The second search step is within the noise too, and costs under 0.1 s in the largest revision.

**A bound on moves.** With those follow-backs, one epoch of 10% on Nostr kept only 67% of the pairs, and moved 17% of the accounts. My first
explanation was that too many sparse followees moved, so I limited the moves to the number of accounts that changed their follows. The figure did not
change. The real cause was the workload: Nostr's accounts with follows have 240 each, so the follow-backs changed nearly all of them as well. Without
those it is 77%. The limit stayed, because it makes the 70% a guarantee: a move separates at most three pairs. Without it, random new follows of
Nostr's many accounts with one follower could move any number.

**A workload that hid the work.** The generator's epoch replaced follows by a mix of popular accounts and follows of followees. Those point everywhere,
so no angle is better than the old one, and only 0.1% of the geometric graph's accounts moved at 10% change. It now copies the follows of a random
account, and 7% move.

## Accounts without a stake

A random angle would have been simplest for a new account without staked follows, but its seed comes from a name that it chooses, so a few million
hashes would buy a position beside any victim. Revisions therefore keep the base's rule: a few for each gap, and the rest in the overflow arc.

## New bases

The rule bounds what a newcomer downloads and replays, and a relay's disk: 1,008 revisions, or revisions as large as the base. A rule based on route
quality was not needed, since the size limit comes first. It does trigger on Nostr under the relocating workload, twice in 144 epochs: its 159,000 accounts without follows
adopt 240 each, and the graph grows severalfold.

## Checking the specification

A Python program with unbounded integers follows section 7 of `docs/design/addresses.md`, starting from the table that 2d12b00 computes for the base. It gave the
three digests on its first run, and the two smaller ones again after the bound on moves was added. It has the same author as the Go code, so it shows that the text
and the code agree, not that a stranger would read the text the same way. The golden digests also pass on 386, and on arm64 under emulation.
