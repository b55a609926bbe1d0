# Lost recreations with histories, contacts, shared bodies and the pool

[The rule](replaced-creations.md) of 8f9e19ad, 32381627 and 2bc1dde8 had not been attacked, and four kinds of state are newer than it. A model that wrote none of that
code read it, and ran these histories on whole relays in virtual time. None used a group or real processes. The tests are in `late_state_test.go`.

| Attempt | Result |
|---|---|
| The first creation has a history, unread and sent messages, and messages to several recipients. The recreation is lost, with old or current keys, and with a move. | Held. Freeing an event does not put it into the next history, also after a restart: `TestLostRecreationKeepsUnreadMessagesOutOfTheNextHistory` |
| A shorter copy of the tail returns first, with a message and a send of the first creation | No body passes. The send's `failed` and `settled` events stay. Run once. |
| Tokens from before the loss, or reissued before the tail returns | Void, wherever a test asked |
| Two sign-ups are lost, and the operator runs `account token reissue --all` | **Leak, fixed.** See below. |
| The first creation has an allow, a block, `history_days` and a pending send with `auto_retry` | **Leak, fixed.** The next owner listed both contacts. The send was still delivered, and its outcomes named its recipient. |
| Two losses each hide a recreation | **Leak, fixed.** The first creation's message went, and the other two shared the mailbox. |
| A message's body precedes the tail, and one recipient's event is in it | **Loss, fixed.** See below. |

## Placeholders became tokens

[Sign-up](sign-up.md) keeps its state as entries among the tokens, so that a loss voids it. But `reissue` took each void entry for a device, and printed a bearer token for every
invitation and free account. The lost records had given two of those accounts away. When the tail returned, they had valid tokens that their owners had never made, and which also held their events.
An operator who passes on the token named "invitation" can give it to the wrong person, if the lost records revoke that invitation and issue another.

The rule is that a placeholder is never replaced. The relay refuses, and the command revokes it, so `status` stops reporting void tokens. Treating a void placeholder as not held
would need no field in the API, but cursors, exports and late tails all depend on that predicate.

A lost sign-up also loses its requested handle, without an entry in the quarantine. The account and its messages return. The recovery guide now says so.

## The shared body

A recipient whose stranger quota was full got the message after the backup, so its event is in the tail and the body is not. The other recipient acknowledges, compaction trims the
body, and the tail returns. The sender has `delivered`; the recipient has only `data_loss`. Two attempts without a restart lost nothing, presumably because the cache of the latest content still had the body.

The options:

| Option | Cost |
|---|---|
| Share a body only within one bundle, which a tail has whole | A bundle has at most 4 KiB, and a list of 100 recipients nearly fills one. So it would give up nearly all of the saving. Not measured. |
| At a loss, pin every body that the lost run could refer to | A tail can return at any time, so acknowledged and deleted text would stay for good. |
| Fetch a replica's whole copy for its bodies, and not only its tail | Exact, since a copy is self-contained. It transfers the whole log, and needs a second pass to keep only the bodies that the tail names. |

The last was built, with the passes in the other order. The relay fetches the tail, and notes the keys that it refers to and does not define. Only if there are any does it fetch the rest of that copy, and spool
the bundles that define them. So the steady state costs nothing, and the spool stays about as large as the tail. The price is one transfer of the log from each replica with such a tail, during which that replica
cannot be reused. The second fetch begins in the step that ends the first, so the merge cannot start between them. An abandoned branch reads its own log in the same way.

## Contacts

A replacement could clear both lists as it clears the history. But it would also discard the blocks that were confirmed since the loss, and so let a blocked sender through.

So each relation and each preference now has the incarnation in which it was chosen, also in an export, and one test decides for events, sends, outcomes and settings: was it first written up to the tail's
generation? A block's existing `BlockedIn` would not do, because a handover clears it. A setting that the operator applies from the quarantine keeps its incarnation. A send is cancelled and expired with the
existing records, and the sweep of the mailbox then removes its outcomes by their `Origin`. The history, the recent peers and the devices' names have no incarnation, and go whole.

Settings since the loss stay, as messages do, although the former owner may have made them with a reissued token. The alternative drops a confirmed block.

## Two hidden creations

Nobody deleted the second creation, so its messages may not go. Its owner may differ from the third's, so they may not stay.

| Option | Result |
|---|---|
| The later deletion covers them | It discards confirmed messages, which `TestEachOfTwoLostDeletionsCoversItsOwnTail` forbids. |
| The first tail to return gets the mailbox | The result depends on the order, and the reissued token goes to the present owner, who may be the other. |
| **The latest creation gets the mailbox, and the other's messages go to the quarantine** | Chosen. A replacement moves those that were recovered, and later ones go there directly. |

The same test covers a single loss after which the operator deletes the account and creates it again. That had mixed two mailboxes too, and was in no list.
`TestHiddenCreationsShareNoMailboxAndLoseNoMessage` searches three losses in any order. Moves are covered only by the mesh test.

Wrong guess: `apply` at a former home would send the messages on. It first restored the lost creation there, which then took them. With withheld messages it now only sends those, and refuses the rest.

If the earlier tail returns first, the later replacement also deletes that creation's applied settings and its recovered sends, whose failure notices may be unread. Only its messages are withheld.

## A creation that is only in the quarantine

A third attempt, again by a model that wrote none of the code, found two leaks. Its tests are in `late_creation_test.go`.

| History | Leak |
|---|---|
| The tail returns while the relay has no key of the account, because that was deleted or never known. Then the operator creates it, even after `quarantine discard`. | The keys waited in the quarantine, but the messages waited among the pending transfers, or in a mailbox without keys. The next creation took both. |
| The tail returns after a deletion and a new creation. | Its tokens were added as void ones, with their names. `reissue` then gave the former owner's device the new mailbox. |

**Rule.** All of a creation waits in one place: while its keys are only in the quarantine, so are its events and tokens. And a token passes the same tests as an event, by the origin of its latest record.
An entry stays after the decision, so another copy of the tail cannot bring that event or token into the next creation.

**A neighbour of it leaked too.** The account moves after the loss, is deleted at its new home, and is then created or imported again at the former one, which knows of no deletion. In all four orders the
new mailbox got the late message. So a lineage that follows one that has moved away first puts the pending transfers into the quarantine, and leaves a marker with its origin, which withholds earlier events as a deletion does.
The re-attack found that such a former home still took a late creation's tokens, so an account without keys now takes none, wherever it has gone. No message leaked in its 40 orders with a move.

| Rejected | Why |
|---|---|
| Clear the transfers and the mailbox when a new lineage begins | It deletes confirmed messages that nobody has discarded, and an account that has only lost its key must keep its mailbox. |
| Withhold every lineage whose keys the served account lacks, so that a creation without a deletion is covered too | Events do not name their lineage. With the tails of two losses, the present creation's events would be withheld with the other's. `promises.md` has that row. |

The first version set a token's name only in the step that added it. `TestLateTailsGiveTheSameSetsInAnyOrder` crashed the relay between the two records in 16 of 100 seeds.
`TestMailboxWithoutItsKeyIsAResidualAccount` got its mailbox without keys from the unread message. It now also acknowledges one, and its assertion is unchanged.
