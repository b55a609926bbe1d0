# Void tokens and the quarantine

This replaces the merge of late settings that [late-settings.md](late-settings.md) describes.

## The problem

After `accept-data-loss` a relay continues without committed records. Some may return later as a late tail, in copies of different lengths, from several
losses, in any order. Release 6b503134 tried to rebuild from them what would have been true without the loss. It had a version on each setting, five barriers for each account,
the provenance of each token, and a protocol that asked every named relay which copy was complete. About 60 bug entries belong to that code, and it still had
seven open ones. Each fix guessed between two histories with the same inputs, and broke the other:

| The relay sees | One history | The other |
|---|---|---|
| A tail that adds a token | That was the last word | A longer copy, or another loss, revokes it |
| A tail that deletes an account | It stayed deleted | It was created again, or a lost command overruled that |
| A valid token after the loss | It is valid | The lost records revoke it, and never return |

The last row was in no list. Back up the keys, revoke a token, lose the log with its replicas, accept the loss: the token read new messages.
No merge rule can fix that, because there is nothing to merge.

## The rules

1. Wherever an account continues without records that may have been committed, its tokens become void.
2. A tail contributes only unions: messages and outcomes, revocations, void tokens, and the keys and move counter of the lineage that the relay has.
3. Its other changes wait in a quarantine for the operator.

## Options

| Option | Result |
|---|---|
| Keep merging, and fix the open cases | Cannot close the third row. |
| Rule 2 alone | The model revives a token in 4 steps: issue, back up, revoke, accept a loss. |
| Rule 1, and a tail still adds valid tokens | The model revives one in 5 steps. |
| Revoke every token at the loss | A revocation frees the events that only that device had not read, and loses its name and cursor. A crash can interrupt it. |
| A void record that marks each token as it is replayed | Misses a token that only `accounts.db` lists, or that a later backup of it adds. |
| **A void generation in the log, and in each token the generation at its issue** | One record for any number of accounts. A token without a record has generation 0, so `accounts.db` needs no change. Chosen. |
| Drop a tail's tokens | Their devices get a bare 401, and the operator cannot know of them. Adding them as void grants nothing, and is a union too. |
| Quarantine messages too | Their senders hold `delivered`, and no client would ask. |
| Keep the quarantine in a file, outside the log's capacity | The replica drops its tail after the merge, so a confirmed key would be on one disk. In the log it is replicated, and takes about the room that applying it would, plus one small entry for each subject. No account's share counts it, and the spool is emptied as before, which is what once refused sends. |
| Let `apply` repeat a deletion | That is the old guess again, and it purged messages from since the loss. `apply` only supersedes. |
| Print a new token after its commit | An interrupted command leaves valid tokens that nobody holds and that a repetition skips. Printing first leaves at worst a line that a later one replaces. |

The void record need not be committed before the first request. The membership has the void generation before the log is ready, so a start that lacks the record repeats it.

## What the model found

`internal/delivery/tokenmodel` searches 3 relays, 2 tokens, 2 losses, 2 exports and 2 epochs: 1,056,891 states in about 3 s, with no violation. It also removes each rule in turn.
Moves need three rules beyond the two above:

| Without | Shortest trace |
|---|---|
| voiding at a forced redirect | export, force a redirect, import, revoke, import the first file |
| voiding at an import that may repeat a lost one | export, import, revoke, lose the log, import again |
| a refusal to renounce after a loss | export, import, revoke, lose the log, redirect **without** force, import |

The third was not in the plan: a destination that had lost its import truthfully found none, and renounced. The plan for the second was to reuse the test for lost
idempotency keys. That was wrong twice. It trusts an export that was written after the loss, but a repeated export has the same frozen tokens. And it takes the latest epoch in the
records, which is 0 for a quiet account, so a relay with one loss would void imports for ever. An export now records the epoch in which it began, and needs no clock.
A move between shards that begins in the running process is exempt.

Reclaiming a superseded copy also voids. The model did not need that, because in it a token is valid at one home only; with supersession it had 4,242,924 states and no further trace.
The rule covers what it omits: an undetected rollback, and a token that is revoked at the home where it is void.

## An interrupted import

After a loss a relay keeps an unfinished import, because the lost records may finish it and the old home may have discarded its copy. That blocked `retire`. Letting the quarantine hold
the key does not help: the imported events are only here. But a home with a higher move counter has the export's data in both histories, so its answer now allows the discard, as for any export.

## What failed on the way

- The first version voided whenever `data_loss` was sent. That includes a rebooted relay with intact directories whose peers have left, so the membership has a second term for losses with evidence.
- A replaced token was handed over to a later home as a revocation. A stale copy's reissue then signed out the real home's device.
- The old code omitted a message if any copy had a later discard. With copies in another order that also covered the messages of the next lineage. Now only a purge in the same
  generation does, whose position orders it exactly.

`TestLateTailsGiveTheSameSetsInAnyOrder` runs commands through up to three losses on the real engine, and merges whole and lagging copies in three orders with repetitions and restarts.
4,000 seeds pass. Of 100 seeds, all fail without voiding, 90 if a tail's tokens are valid, and 21 if the quarantine keeps the last entry to arrive.

## Gains and costs

The change deletes the versions, barriers, provenance, lost runs and their answers, and adds the quarantine, the reissue and their API.

- Every device of a shard needs a new token after a real loss, and an account's after a forced redirect, even for a mistyped ID.
- In the epoch of a loss, the relay voids the tokens of the accounts that it imports, and renounces no export.
- An account that is created on a stopped relay after a loss has a void token, because it looks like one from a restored backup.
- A lost suspension, block or deletion is not in force until the operator applies it. `apply` replaces a value that was set since.
- A tail waits 20 s for other copies, where the last primary's was merged at once.
- The tail of a loss that an earlier version accepted voids the tokens when it turns up. The upgrade itself voids none.
- The simulator still accepts no loss, since its checker takes any `data_loss` or reordering for a violation. Whole relays in virtual time cover it.

## What remains

| Case | Why no rule removes it | Safe default |
|---|---|---|
| A late message is out of order or repeated | Replicas that are gone and replicas that are off look the same. Holding later messages back would undo the override. | Wait. After the override, `data_loss` precedes it and it is marked `recovered`. |
| An old disk image is overridden without `declare-restore` | It equals an intact relay whose peers have left. | `data_loss`; tokens become void once a tail turns up. |
| The first destination of a forced redirect accepts its tokens until it sees the later home | It is cut off from every record that could tell it. | It is superseded at the first contact. |

## The independent check

Someone who wrote none of this tried to break it once, with whole relays in virtual time.

| Attempt | Result |
|---|---|
| An account is deleted and created again, and both are lost | **Leak, fixed.** An ID outlives its owner where the network reuses handles. The two mailboxes were merged, and a token that was reissued for the first read the second's messages. |
| It is deleted and created again after the loss, and then the tail returns | **Leak, fixed.** The deleted account's late messages entered the new mailbox. |
| The operator deletes a revived account again, and its lost successor returns | Held. It is the counterexample to "a deletion covers every earlier message", which was the first idea for the fix. |
| A block and a suspension are lifted, and compaction trims those records | **Loss, fixed.** Neither was listed, so both stayed in force. |
| `retire --to`, or an export, with a pending quarantine | **Loss, fixed.** `retire` looked only after its exports. A deleted account left with its key and dropped off the list, and blocks stayed behind. |
| A suspension and a move are lost, and the new home has superseded the copy | **Loss, fixed.** `apply` refused, and a restriction cannot be repeated elsewhere, since it belongs to this relay. |
| 10,825 blocks in a trimmed tail, with a log of 8 MiB | No send was refused while they waited, but see below. |
| A recreation and two losses | Holds with the fixes: every message since the first loss stays. |
| Forced redirects, repeated imports and a restart after each override | Read against the model and the existing tests, with no new run. Nothing found. |
| Each command of the operator's path | The refusals name the cause and the next command. `accept-data-loss` claimed missing data after every wait, and only the log said to replace the backups; both are corrected. |

The fixes are three rules.

**No message passes from one creation of an account to the next.** A deletion records its origin (`MoveState.DeletedAt`, a maximum), and covers the late events before it,
unless the tails have a lineage that it did not end. If a tail shows that the served lineage was replaced, the events from before that loss are freed, and the tokens are void once more.
Writing the deletion as acknowledgements would have needed no field, but stamps of two lineages can coincide, and it does not cover a deletion after the loss.
Until a tail returns, a backup's messages are readable with a reissued token. No record shows the deletion then, so the operator must know whose account it is.

**Compaction restates a return to the default:** a reset policy, and an account's latest 256 unblockings. Inferring them from a snapshot's gaps would need a marker for every account in every pass,
and would take the blocks of another loss's tail for lifted. An older unblocking still leaves its block in force, which refuses messages and exposes none.

**An account with quarantined changes does not move,** also not between shards, and `retire` refuses before its first export. The restriction of an account that has already left is applied here.

**The quarantine takes capacity, and keeps it.** A decided entry stays, so that another copy of its tail changes nothing. In that run the entries took about 145 bytes each, against 104 for a block.
The storage limit was 3.05 MB before the loss and 2.63 MB with the quarantine. After `apply` both the blocks and their entries count, and a 15 kB send got 429.
That needs lost settings of about a seventh of the log's capacity, the refusal is explicit and loses nothing, and raising `replica.max_log_bytes` ends it. So it remains.
A bound would replace an account's decided entries by one origin for each generation.
