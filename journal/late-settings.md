# Merging the settings of late tails

Superseded by [void tokens and the quarantine](void-tokens-and-quarantine.md).

## Problem

A late tail's tokens, devices, blocks and policy were merged by special cases: all of them into a restored account, none into a served one, and against a
baseline of values into an imported one. Each fix caused another bug, because three facts were missing: which of two values is the later, whether a copy
reaches the last commit, and which account a record belongs to.

## Rule

If a copy describes the account that is served, the later version of each setting wins. A revocation is final, and only a complete copy adds a token.

| Fact | Source |
|---|---|
| Order | A field's **version** is the log generation and position of the command that set it. Compaction and merges keep it, and an import assigns a new one. |
| Changes that leave no record | Four **barriers** for each account: the versions of the last command on its keys or home, of the last other change of home, and of the last forgotten revocation and unblocking. A copy that does not follow a barrier adds nothing of that kind. |
| Completeness | The membership names the last primary of each lost run. That relay's copy counts once its last record is in, and [no silent relay](bugs/late-tails/unknown-failover-revives-revoked-token.md) can know of a later primary. |
| Identity | Each copy is summarised by itself, with its own lineage and move counter. A purge in it voids the earlier settings that it lacks. |

Merging is then idempotent, so a kill needs no more than a repetition.

## Options that lost

| Option | Why |
|---|---|
| A baseline of values | A change back to the earlier value is invisible. |
| A watermark for each generation | It applies each record once, but in the order of arrival. |
| The position of the record itself as its version | Compaction after a first loss would make an old value later than that loss's tail. It serves only for records of earlier programs. |
| Trusting a copy whose own membership names it as the primary | So does that of a primary that was replaced while it was off. |
| Keeping a merged spool for the next start | Its preview mixes with a later loss's tail, which [lost data](bugs/late-tails/restart-before-last-answer-drops-tokens.md). |
| Tokens from a tail that ends with an export | The next home may have revoked them. |

## What stays conservative

These lose settings instead of guessing, and never add a token:

- Tokens whose last primary never returns, or that precede the suffix that it held.
- After a restore of the keys, the tokens of a run with a named relay that never answers, or [not reliably](bugs/late-tails/empty-answer-revives-revoked-token.md).
- The tokens of a run while [a later lost run](bugs/late-tails/second-tail-keeps-barred-token.md) lacks an answer.
- Tokens that wait for an answer or another tail, if [the relay restarts](bugs/late-tails/restart-before-last-answer-drops-tokens.md) after their merge.
- Tokens that outlasted [an earlier loss](bugs/late-tails/second-tail-revives-revoked-token.md) whose tail is missing.
- After two losses, a tail without a record of the account's home, if this log has since learnt that home from the keys directory or the other tail.
- The first tail's tokens, if compaction trimmed it and a second loss went further back.
- Settings from since the loss, if a [change of lineage](bugs/late-tails/late-recreation-drops-later-token.md) is interrupted, or a lagging copy serves one that is not the last.
- Settings that an earlier program wrote, in a tail without the account's home.

## Test

`TestLateTailsMergeSettingsInAnyOrder` runs seeded orders of token, block and policy changes, moves, recreations, restarts, compaction, one or two losses with old or
current keys, and lagging and complete copies whose merge is cut off at any record. It compares the result with the same commands without a loss. Where a change of lineage
can lose settings, it requires only that no revoked or deleted token is valid. It omits two losses with a change of home. 20,000 seeds pass (`-late-seeds`).
