# A second attempt to break the rules

The first independent check found twelve defects in the rules for void tokens, recipients, token hashes, ambiguous input, downloads and restores.
Their fixes had not been checked, and forced redirects only by reading. Someone who wrote none of that code then read each rule and fix, and ran the
most promising histories on whole relays in virtual time, also beside checkpoints, groups and tentative messages. No run used real processes.

| Class | Result |
|---|---|
| [Void tokens and the quarantine](void-tokens-and-quarantine.md) | Tokens held. **One fix was incomplete: two leaks, both fixed.** One bound was understated. |
| Forced redirects | Held |
| [Handles and `to_id`](recipient-ids.md) | Held |
| [Token hashes](token-issue.md) | Held within a bound that the manual had omitted |
| [Proxies](send-streams-behind-proxies.md) | Held |
| [CSV](import-ambiguity.md), [downloads](resumable-downloads.md) | Only read. Nothing found. |
| [The restore without two relays](restore-with-absent-relays.md) | Held |

A row that names no test was run once, and not kept.

## Void tokens and the quarantine

The rule at stake is that no message passes from one creation of an account to the next. A purge covers the messages of its own generation,
so both leaks need a restart between the message and its deletion, which the earlier tests with two deletions lacked.

| Attempt | Result |
|---|---|
| An account is deleted and created again, both are lost, and the operator deletes the revived account | **Leak, fixed.** The first creation's late message entered the second's mailbox. Only the latest deletion was consulted, and it covered nothing, because it had not ended the lost creation. The tails' own deletion now counts too. `TestRepeatedDeletionKeepsTheMessagesOfALostCreation` gained the restart. |
| It is deleted, created and deleted, all in the tail, which also has a record of the first creation's keys | **Leak, fixed.** The first creation's reissued token read the second's message. The first lineage counted as not ended, although the tail ends it. A checkpoint or compaction writes such a record for every account. See `TestTwoLostDeletionsKeepLateMessagesOutOfTheFirstCreation`. |
| A deletion and creation are lost, and the revived account moves before the tail returns | **The bound was understated.** The new home keeps the backup's messages and the reissued tokens. If the keys backup has the second creation's key, it gets that one's late messages too. A transfer has no record that frees events or voids tokens, and none was added. The promises now say that the mixing lasts. |
| Checkpoints in the tail, after the loss and after the merge, with a restart from each | Held: `TestCheckpointsKeepVoidTokensDeletionsAndTheQuarantine` |
| A group of three shards accepts a loss that hides nine revocations and an import. It then writes checkpoints and fails over, and the export is redirected and imported again. | Held: `TestGroupsAcceptedLossRevivesNoTokenOfAnyShard` |
| The loss is accepted 0, 40, 100 or 300 ms after the 202 of a tentatively logged message | It is shown once. `TestLateTailAddsItsTentativeMessageOnce` keeps one case. |
| By reading: tickets and push wake-ups of void tokens, restated resets, exports with a quarantine | Nothing found |

The summary of the tails still has only their latest deletion. If the tails of two losses each delete the account, and the earlier one creates it again,
the later deletion covers nothing and hides the earlier. That was read and not run. It needs two accepted losses, and was left.
[Both have since been reproduced and fixed](replaced-creations.md).

## Forced redirects

The first destination imports the account, revokes a token, sends with a key and receives a message. It is cut off, and the origin forces a redirect to itself or to a
group, which then restarts or fails over. No earlier token opens the new home, and none can be added again. The repeated key adds no copy. After the partition
the first destination is superseded and hands its message over once, and no relay imports the first export. See `TestForcedRedirectRevivesNoTokenAndLosesNoMessage`.

## Handles and `to_id`

A group's follower is paused for the whole lead time of an epoch that passes a handle on, and its leader loses power 10 s or 1 s before the activation, at it, or 1 s later.
Bare sends follow every 100 ms for 30 s. None reached the former account. A key from before was confirmed for its own `to_id`, and got 409 for the other.
`TestGroupsFailoverResolvesNoPassedHandle` keeps one case.

## Token hashes

| Attempt | Result |
|---|---|
| 70 tokens are added and revoked, and each `PUT` is repeated with a valid token | **The 65th to 69th were valid again.** That is the designed limit of an account's revocations, but the manual promised 409 without one. It now states the limit. Remembering all would let one account fill the log, and a forgotten token returns only at the request of a valid one. |
| A batch creates twelve accounts with one hash, on a relay and on a group of three shards | One account each |
| Hashes after an accepted loss, a checkpoint, a failover or a forced redirect | 409, in the tests above |

## Proxies, CSV and downloads

A group's follower is itself a proxy without forwarding headers. A writer sent 300 lines through one, with each write ending within a line, and each result was compared with the mailbox.

| Writer | Results that named another line |
|---|---|
| Without blank lines | 0 of 199, and then 503 |
| With four blank lines, without waiting for the header | 0 of 300, because the follower passes both directions |
| The same two, and the leader is paused after 3 s | 503 `unavailable` without a result; 0 of 59 |

No outside proxy was run again. `account create --from` uses the importer's reader, and reads the whole file before it creates anything. Two `submitted` integers in different units, such as milliseconds and later
seconds, are still compared as serial numbers, which the importer cannot detect. A download's repetition ends, because each follows a stored revision, and every part is verified by its hash.

## The restore without two relays

A relay among 14 loses its machine together with two peers other than its primary, 0, 40 or 100 ms after the 202 of a message that it has logged tentatively. Its log has checkpoints, and its keys backup precedes them.
Each restore finished unattended, with every message once and in order, no `data_loss`, and the revoked token refused. The rule's quorums and its model were not examined again.
