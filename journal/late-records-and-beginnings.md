# Late records need to know when something began

## The problem

Eight known issues of f2f5a60f concerned records that return after an accepted loss. They looked like limits, in which two histories give the same inputs. Seven were not:
the relay had known the missing fact once, and had not written it down, or had it and did not use it.

## The rules

| Rule | Fixes |
|---|---|
| What begins after a loss records its origin, and earlier late records do not cross it. | [A creation](bugs/late-tails/late-creation-joins-next-owners-mailbox.md), [a restriction](bugs/late-tails/quarantined-preference-lifts-later-suspension.md), [a branch of the log](bugs/late-tails/second-loss-drops-operator-block.md), and [the history](bugs/late-tails/late-recreation-deletes-history-since-loss.md), whose stamps had it already |
| What may be another owner's waits in the quarantine. | That creation, and [a mailbox that the keys directory contradicts](bugs/late-tails/lost-recreation-shows-former-owners-messages.md) |
| A discarded copy is neither evidence nor a target. | [A lost unblocking](bugs/late-tails/rebalance-drops-lost-unblocking.md) and [a lost recreation](bugs/late-tails/applied-recreation-duplicates-rebalanced-account.md) of a rebalanced account |

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Each event names its lineage | It costs every message 4 bytes and a new kind of record, and the tails of earlier releases lack it. An origin orders the same events. |
| Refuse creations, rebalancing and restrictions while a tail can return | A replica that is off looks like one that is gone, so the refusal would never end. |
| An incarnation for the restriction in the policy record | A new kind that a group may write only after its upgrade, and that a move between shards would have to carry. |
| Decided entries in the quarantine | They outlast a purge, are restated by compaction, and an earlier release skips one that it cannot decode. A relay without a loss writes none. |

## What remains

**A lost recreation with old keys.** In one history the owner rotates the key, and in the other the account is deleted and created again. If both directories precede that, the relay has the same
files in both. In the first, the unread messages must reach their owner. The relay gives nobody access by itself: every token is void, and each is the former
owner's. So the messages reach another owner only through a token that the operator creates for an account that the operator had deleted.
That command is now [refused](bugs/late-tails/lost-recreation-shows-former-owners-messages.md) if the epoch lists a key that the relay lacks. Before an epoch lists the new key, the inputs are those of a loss that hides nothing of this account.

**Late messages for a moved account with a rotated key.** In one history an honest former home has found a tail, and in the other a hostile one forges it. Both hold the same keys and can send the same
bytes, and `rotate-key` promises that the second changes nothing. A quarantine at the new home would be safe for the mailbox, but would let a former home fill that log and bar the account's moves. The messages are not
lost: the former home keeps and reports them, and the test now shows that a move back delivers them.
