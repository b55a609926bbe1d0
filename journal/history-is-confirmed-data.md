# History is confirmed data

**Problem.** Histories got the space that mail left, and were evicted when that shrank. Twice [a low reading of the capacity](history-and-free-space.md) had deleted them, and a
controller was added to slow the limit's fall. An independent check of dc4c931b then deleted them in five more ways, among them a stranger's 20 MB. Every error in any
estimate of space was a loss of the only copy.

**Rule.** No figure that is measured, or that depends on another account, may delete an event. Such figures only decide what enters. The controller is gone;
[storage](../docs/design/storage.md#histories) describes the result.

## What a shortage refuses

Only the last row was built.

| Option | Verdict |
|---|---|
| New events displace the account's oldest once it has its share | The share depends on the disk and on other accounts, so both would still delete. |
| The acknowledgement succeeds, and its events are not kept | A silent loss of the only copy. |
| The acknowledgement gets 503 | Clients would repeat it for days, and see their messages again. |
| The account's messages are refused at once | A brief drop of the capacity would stop them although they fit, which `TestLowCapacityWithoutDemandEvictsNoHistory` forbids. |
| **The events stay in the mailbox** | The history acts like a token that has not acknowledged. Pages already include such events, the mailbox's share bounds them, and no record changes. |

**What remains.** With bounded space and no deletion, something must stop: the mail of an account whose history and mailbox are both full. Where one account could reach that
alone, an operator can prefer forgetting, with `account_history_bytes`. Its default is half of one account's share of the default log. It is a setting of its own, because an allowance
that followed `max_log_bytes` would delete when that is lowered. Waiting events use at most [half of the mailboxes' shared part](bugs/storage/full-histories-take-shared-space.md).

A history above the allowance keeps its size. I first gave each new byte a credit to displace one, but packing changes an event's charge, and the history drifted
upwards by 0.3% of the traffic. The allowance is now simply raised to the size that the run has found.

## The budget

It is a quarter of the capacity, beside the mail's half, so a full history changes no mailbox's share. Live records can therefore reach three quarters of a log, where a trim copies three
bytes for each that it frees. dc4c931b let histories take three eighths; such a shard opens whole, and adds to its large histories again once it has more capacity.

A deletion must add the mailbox's events even to a full history. So that repeated deletions do not bypass the share, a history above it frees no event.

On real processes, a history of 5.5 MB that dc4c931b had stored in a log of 32 MiB opened whole, above its new share. The account then took 269 more messages of 15 KB into its mailbox, and the next ones waited,
while another account received. With a higher `max_log_bytes`, all 760 were in the history.

## The simulator

Its check of histories excused an eviction, and no longer does. Four of the first 1,096 scenarios then failed, all with logs of at most 1 MiB: an account's history and mailbox were full, so its retries got 429
until the run ended. That is the stated result, and those scenarios had relied on the eviction. A minute after the trace, such a history must now be whole, and its owner then deletes it; the
refusals must end within the same time as before. One of the four, 30064771099, also had a follower that did not catch up with an idle log at 97% of `max_log_bytes`. That ended with the deletion, and its cause was not traced.

The owners first waited four minutes, and 2 of 64 such scenarios failed. In one, `failed_messages` was 16, and a failure was dropped while its retry got 429; so they then acted before the first deadline. In the other, the run ended
before a slow reader had seen the last retry's message, for which it now waits. 160 of 160 then passed.

That set-up hid an endless compaction. [The fix](bounded-write-amplification.md) replaced it: owners now delete only after the run's whole time.

## Not bounded by the capacity

The lists of strangers that an account has written to take up to 4 KiB each while it accepts anyone. The API promises their length, so a bound by the capacity would be a weaker promise. They cannot delete a history any more,
and mail keeps an eighth of the capacity beside them. Their [memory](memory-of-an-aged-relay.md) is unchanged.
