# What became of the bounds of dc4c931b

A review of that release listed the failures that had been answered with a bound. Each has a fix, an argument, or is named here as untried.
This page covers single relays; it was compiled from the entries that it links, whose tests were not mutated again.

## Fixed

| Bound | Entry |
|---|---|
| A revoked token returned after 64 revocations | [Fix](bugs/token-issue/revoked-token-returns-after-64-revocations.md) |
| A rollback lost a shown message; an unsaved send arrived | [Commits in sequence](commits-in-sequence.md) |
| After a loss, one owner's tokens, contacts or messages reached another | [Tokens](bugs/late-tails/replacement-reissues-former-owners-token.md), [contacts](bugs/late-tails/quarantine-gives-contacts-to-next-creation.md), [a lost creation](bugs/late-tails/late-creation-joins-next-owners-mailbox.md), and [most of a lost recreation](bugs/late-tails/lost-recreation-shows-former-owners-messages.md) |
| A late recreation deleted the history since the loss | [Fix](bugs/late-tails/late-recreation-deletes-history-since-loss.md) |
| After two hidden recreations, the earlier one's recovered sends were deleted | [Fix](bugs/late-tails/replacement-deletes-hidden-creations-sends.md) |
| `status` showed an erased primary as `caught_up` | [Fix](bugs/starts/status-shows-erased-primary.md) |
| `overdue_messages` counted an exported copy | [Fix](bugs/moves/former-home-counts-overdue-messages.md) |
| The 202 of a retry omitted a delivery | 0c59db5f gives all deliveries one deadline. |

## Two histories give the same inputs

| Bound | Argument and failed attempts |
|---|---|
| An old image or backup is served without `data_loss` | [Image](bugs/starts/old-log-served-without-data-loss.md), [backup](bugs/starts/backup-from-before-forced-failover.md) |
| Restored memory serves old reads | [Two attempts](bugs/starts/restored-memory-serves-old-reads.md) |
| A partition hides that a handle has passed | [Proof](bugs/handles/partitioned-relay-resolves-passed-handle.md), [attempt](recipient-ids.md#what-remains) |
| A key repeats after two recreations | [Two attempts](bugs/deduplication/repeated-key-repeats-after-two-recreations.md) |
| Messages that never left end as `forgotten` | [The only true answer](idempotency-scope.md#forgotten-is-the-safe-answer), and [for 748df51's](bugs/upgrades/upgrade-old-sender-auto-retry-refused.md) |
| A recreation that no epoch lists; late messages after a move and a rotation | [Arguments](late-records-and-beginnings.md#what-remains) |
| A lost suspension, block or deletion waits for the operator | [Void tokens and the quarantine](void-tokens-and-quarantine.md) |
| A start waits, sends are refused, or a loss is accepted twice | [What recovery cannot know](limits-of-recovery.md) |
| Decided entries of a quarantine keep their space | They may go only once no copy of their tail can return, and [a replica that is off looks like one that is gone](late-records-and-beginnings.md#options). Without them, a copy would undo the decision. |
| A trimmed tail lacks the unblockings before the latest 256 | A sender that the tail does not name was either unblocked, or is blocked in a record that the copy lacks. Keeping the block is safe in both. |
| An owner cannot redirect a mistyped export | [Argument](bugs/moves/owner-cannot-redirect-mistyped-export.md) |
| Notices block acknowledgements after an upgrade on a full disk | [Argument](bugs/upgrades/upgrade-notices-block-acks-on-full-disk.md) |

## Kept by choice

| Bound | Why |
|---|---|
| A disk is lost together with its primary's copy | A commit is on two disks, and this is two failures. |
| `group replace` does not wait for other relays' logs on that machine | For their owners it is one lost replica, which the fault model covers. They choose another. |
| A former followee, or a correspondent from before 512 later ones, is a stranger | That is [the definition](strangers.md), which bounds the list. `contacts --allow` lasts. |
| Thousands of dead recipients fill a sender's share | [Storage is finite](bugs/delivery/dead-recipient-refuses-other-conversations.md), and the refusal is that of P5. |
| Messages can wait for a relay that has just become ready | [They cost time](slow-returns.md), and none is lost. |

## A fix is left to try

| Bound | Untried fix |
|---|---|
| A late tail does not return a sign-up's handle | Quarantine it. A plain merge is unsafe, because another sign-up may have taken the handle since the loss, and only the relay's index can check that. The owner can repeat the request. |
| A late tail does not return the acknowledged messages of a history | Insert them into the transcript, which is only appended to. Appending them would misorder conversations, and return those that a missing record deletes. |
| [A member's block stops a list](bugs/delivery/undelivered-lists-stop-all-sends.md) | Drop the bodies of blocked deliveries in a shortage, keep their statuses, and refuse their retries. That needs a new record. |
