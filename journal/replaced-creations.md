# A lost recreation follows the account

An ID outlives its owner where a network reuses handles. If an account's deletion and next creation are both lost, a backup revives the first creation's mailbox. The tail
then brings the second creation's messages. [The first fix](void-tokens-and-quarantine.md#the-independent-check) freed the old events and voided the tokens, but only in the log that had the loss.

## The problem

[The second check](second-check-of-the-rules.md) left one leak documented and one only read. Mesh tests on e78fea87 reproduced both, and two more:

| History after the loss | Result |
|---|---|
| The account moves, once or twice, and then the tail returns | The reissued token stayed valid, and the second creation's messages were handed over behind the first's. |
| It moves and comes back | The tokens became void, but the backup's message stayed. The test for "replaced" compared move counters, which the first move after a loss raises by 1,001. |
| The operator deletes it, and that is lost too | Both deleted messages returned. Only the latest deletion was consulted, and it covered nothing. |
| A replica that had left early returns first | Its message was recovered with a new stamp, and outlived the deletion that the longer copy brought. This needs no move. |

## Options

| Option | Result |
|---|---|
| No move while a tail can return | A replica that is off looks like one that is gone, so the account could never move again. |
| Leave the events from before the loss behind | Nearly always no deletion is lost, so that withholds confirmed messages for good. |
| Void the tokens at each move after a loss | They are reissued at the new home, to the same people. |
| Never merge another creation: keep its messages in the quarantine | No late message would mix. But the backup's messages still share a mailbox with those since the loss, and a keys backup adds the second creation's token to it. |
| **A replacement is a record, and travels as the late messages do** | Chosen. |

## The rules

1. Each late lineage whose predecessor this log has revived yields one `record.Replacement`. It is applied here, or queued as a pending transfer, before any message of the tail.
   The queue is ordered, and a returned account empties it before the next merge. So no message of the second creation arrives without it.
2. Applying it has one effect at any home. The tokens become void, and the events that were first written up to the tail's generation are removed, recovered ones too. Messages since the loss stay.
   A mark among the merged stamps, which move with the account, makes that happen once.
3. Every deletion in the tails counts, and covers the events that its own log had: those since that log's latest loss.

A lost deletion without a new creation stays the operator's decision. The quarantine omitted it once the account had moved, again because of the move counter. A deletion now names its lineage, and is listed at any counter.

A former home gains little by forging one. It applies only to an account with a data loss, and removes only events from before that loss or from late tails. That home could already revoke tokens.

## What failed on the way

- An import lists lineage 0 as its predecessor, and an account that the backup lacks has lineage 0 too. The second copy of a tail then "replaced" it, and removed what the first had recovered.
  Only a served account is now replaced; `TestSecondCopyOfALostImportRemovesNoMessage` fails without that.
- The former trigger was the first sight of a lineage in the quarantine. A transfer can be repeated, so the mark has to be at the receiver.
- If two losses each hide a creation of their own, the second replacement would remove the first's messages, which nobody deleted. It keeps recovered messages then, and both creations count as one owner,
  as an account that is created again after its lost creation does. [A later check](check-of-lost-recreations.md#two-hidden-creations) ran it, and replaced this rule.

`TestNoMessagePassesBetweenCreations` searches 21,196 states of one loss, with any prefix of the tail, moves and repeated transfers. Removing any of its seven rules gives a trace of 5 to 10 steps.
Two losses are covered only by the mesh tests. `TestTwoLostDeletionsKeepLateMessagesOutOfTheFirstCreation` now also expects a void token, since a creation that was deleted again replaces too.

## What remains

Until the records return, nothing shows the deletion. They reach a later home only under a key that both homes have and the epoch lists. After `rotate-key` there, the former home must have no authority, so neither
the replacement nor a late message arrives, as if the tail had never returned. The former home's `status` lists the pending transfers, and its quarantine the second creation.

The first creation's blocks and sends stayed too, until [that check](check-of-lost-recreations.md#contacts).
