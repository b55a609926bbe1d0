# An inconclusive search for shards asks the operator

## Problem

A log from before the shard registry does not name the shards that are newer than a backup, so a restore [asks its peers](bugs/upgrades/upgrade-restore-on-new-address-loses-shard.md).
It gave up silent peers after 20 s, and [then served without the shard](bugs/starts/silent-peers-hide-shard.md), whose accounts got 401.

## Options

| Option | Result |
|---|---|
| Delete the search, and always ask | It saves about 370 lines, but the operator must know a number that the peers can often tell. |
| Wait for the silent peers only | The first guess. It misses a relay that was down before the start, and so is no peer. In a large network, all peers can answer although none is among the shard's ten. |
| Derive the count from the accounts | Accounts are deleted and settings change, and the count never falls. |
| **Rule a shard out only by the whole network** | Chosen |

One answer proves a shard. Its absence needs the answer of every relay that could store it. The relay can list those only if shard 0 has fewer witnesses than it looks for, and has given
up no relay in a data loss. It records that list when the search begins, because a later membership drops the silent ones. Otherwise the search goes on, the relay is not ready, and `status` asks for `confirm-shard-count`.

## Cost

In a network of over ten relays, each restore of a backup from before 6b503134 needs that command once, and so does an upgrade whose first start is interrupted. The known accounts are served meanwhile. A newer backup needs nothing.

**The bounds that remain.** Too low a count hides a shard, on the operator's word. Too high a count waits for `accept-data-loss`, which affects no account. The small network's proof assumes that shard 0 named some relay
that the other shard named, which fails only if all of the latter's were unreachable long before the loss.

Too few witnesses show only that shard 0 named all its peers, and a relay is not linked to every other. With one account on each, some relays had 7 to 9 peers in networks of 11, 13 and 20,
and such a relay ends the search by itself. The bound holds for a relay that has a shard to lose. At the default limits it had over 8,192 accounts before it added one, so it has ring neighbours on,
and links to, every relay of a small network that hosts an account. A much lower `accounts_per_shard` weakens that argument.

## Two bounds of moves

The same test, whether silence proves anything, was applied to two outages of moves. Neither deletes data or gives a wrong answer, so both stay, with their defaults in `docs/promises.md`.

- **[A mistyped destination](bugs/moves/owner-cannot-redirect-mistyped-export.md).** Exporting only to a relay that has answered was not built. A relay is found by its ID only through a common peer, because there is no
  directory. In a large network many right IDs would be refused, and users would learn to pass `--force`. It also leaves the case of a destination that answers and then stays down.
- **[A former home's forced redirect](bugs/moves/former-home-stops-real-home.md).** The real home gets the same signed claim as after a redirect that the owner asked for, where serving on would lose messages and admit revoked tokens.
  It stops, keeps everything, and `rotate-key` ends that.

## Independent check

No attempt hid a shard. These ran in virtual time, with a pending search on a current log.

| Attempt | Result |
|---|---|
| The operator states two shards too many, with or without a restore, and a power loss follows the command | The relay still waits for them. `accept-data-loss` then voids no token of shard 0, and gives it no `data_loss`. |
| 12 restores each in networks of 11 and 24 relays | 23 asked the operator. One relay of 11 had only nine links, named nine, and took them for the whole network. |

So a membership that is not full shows that the relay had few links, and not that the network is small. The conclusion is safe for another reason: with the default settings
a second shard needs 8,192 accounts, and their ring neighbours link such a relay to nearly all of a small network, or to far more than ten relays of a large one.
