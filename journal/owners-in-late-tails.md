# Which owner a late record belongs to

## Problem

Independent tests kept finding one kind of bug: a late tail gave an account the messages or tokens of another creation. A record names its account but not its lineage,
so the relay infers that from the order of records, and each fix had added one more sign of a boundary.

## Options

| Option | Result |
|---|---|
| Put the lineage into every record | Exact for new tails, and useless for those of earlier releases, so the inference would stay. It changes every kind of record. Not built. |
| Merge only what follows a record of the served lineage, and withhold the rest | An ordinary tail has no such record, so every late message of every account would wait for the operator. Not built. |
| **Take every sign of a second lineage as a boundary, warn whenever one is known, and search for the rest** | Chosen. |

## The search

`delivery.TestLateTailsMixNoOwners` draws sends, devices, restarts, deletions, creations and moves for one account, and one or two losses with old or current keys. Whole and partial tails return in any order.
The account's messages and devices must then have one owner, before any decision and after an `apply` for which the list gave no warning. With the first three fixes of that check, 12 of 3,000 seeds failed.

| Seed | Cause | Rule |
|---|---|---|
| 50, 277 | A creation had [moved away](bugs/late-tails/lost-move-and-recreation-mix-two-owners.md). | The last record of a lineage with a successor is a boundary. |
| 3535 | A marker was ignored if the tails had its own creation. | The boundary is then that creation's first record. |
| 1684 | A recovered message was from a later stay of the revived lineage, so no replacement covered it. | One with a higher move counter is withheld. |
| 7362 | A revived account moved under the counter of its lost move, and so counted as never revived. | Its `data_loss` event shows that it was. |
| 2339, 15900 | `apply` added another creation's tokens or messages, and the list said only "created or imported". | Unless the relay knows only that creation and its predecessors, messages are counted as another's. Without that warning no token is added. |
| 3538, 13931 | `apply` restored a creation at a former home, and it took the pending transfers. | Those are counted too. |

18,000 seeds then pass. Later independent tests found [five more](bugs/late-tails/README.md) outside its scope: it checks only the end state, not that messages arrive, and omits acknowledgements, a wiped log, shards, contacts, three losses and what a revived account gets after its loss.

## Random runs on processes

An independent script gives 250 accounts random commands around one or two losses. Its earlier leads were repeated at 7f7df930 with their seeds. Their other settings were inferred from the logs, and its threads
draw in any order, so each run has other histories and may return the tails in another order. The cells count reported accounts in one run, as mixed owners / missing messages.

| Seed | What the losses restore | 7f7df930 | With some of the fixes |
|---|---|---|---|
| 45 | Old keys | 0 / 5 | 0 / 1, which had moved and then rotated its key |
| 42 | Old keys, then nothing | 3 / 4 | 20 / 2; the 20 had a [cause of their own](bugs/late-tails/second-tail-adds-token-of-replaced-creation.md), and with its fix and the tails in order, 0 / 1 |
| 42 | Old keys twice | 6 / 3 | 0 / 2 |
| 48, two shards | Old keys twice | 11 / 2 | 2 / 0 |
| 48, two shards | Old keys and data, then old data | 0 / 2 | 0 / 1 |

No lead was the script's error. Six causes have a fix, and six histories [got theirs later](#branches). The remaining reports were matched to those by their histories only.
Not traced: an account that had moved away and back was without service after two losses, and one lacked a message after a recreation and a move.
The script also reports revived copies that a tail ends because their account had moved away. Those are not counted.

## Branches

Those six had three causes. [Evidence outlasted the mailbox that it described](bugs/late-tails/purged-mailbox-vouches-for-late-import.md), [an exported copy continued as another creation](bugs/late-tails/lost-import-over-export-stays-retired.md),
and [a record was attributed across a loss](bugs/late-tails/apply-crosses-a-second-loss.md). The options for the last:

| Option | Result |
|---|---|
| Attribute each record by the home records of its own tail | Exact, but the spool merges all copies and keeps no boundary between tails. Not built. |
| Restate each account's home at a loss | A second backup can follow that record, and earlier releases' tails lack it. Not built. |
| After two losses, warn of everything | It also makes the operator choose between a creation's own messages and a leak where only one block is in doubt. Not built. |
| **Keep the losses at which a log served the account, and prove nothing beyond the next one** | Chosen. They are decided entries, which also replace the set that only memory had. |

The script then ran in six settings: one loss, three pairs of losses, and two with two shards. Each round draws other histories, so the rows do not measure one fix. They count reported accounts.

| Build | Mixed owners | Missing messages | Of those, moved and then rotated | Causes that the round showed |
|---|---|---|---|---|
| e187379c | 3 | 6 | 3 | Two of the three above; [two shards](bugs/late-tails/two-shards-restore-two-creations.md); [two raises](bugs/late-tails/second-raise-repeats-events-without-end.md); a recreation's boundary |
| The three fixes, and that for two shards; four runs finished | 0 | 4 | 3 | [A rebalanced account's key](bugs/late-tails/rebalance-strands-late-key.md) |
| The same, in six runs | 4 | 5 | 5 | [That boundary](bugs/late-tails/list-forgets-a-lost-recreation.md); [a superseded copy](bugs/late-tails/superseded-copy-forwards-no-replacement.md); [a lost rebalance](bugs/late-tails/recreation-after-lost-rebalance-mixes-owners.md) |
| 0355d0ca | 0 | 4 | 4 | None |
| 0b768dd5, other seeds | 0 | 2 | 2 | Not traced: two late messages of one account on two shards appeared only during a restart, some 25 s after the tail |

A move and a rotation are [a known issue](late-records-and-beginnings.md#what-remains). The other reports were traced by repeating their histories in mesh tests. Three rounds of five showed a new cause, so more are likely.
In the two unfinished runs, the relay that took the publication stopped answering before any loss, on a machine with a load of 300. Its log was not kept, and that did not recur.

## Cost

More messages are listed as an earlier creation's, also some of the present one. A lost creation without messages no longer adds its tokens to another. No format changes.
