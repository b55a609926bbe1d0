# Notices while the log cannot commit

## Problem

In the overloaded run at 40,000 relays ([scale-runs.md](scale-runs.md), run 5), 7,297 first notices came after 5 minutes. A `failed`
event could overtake a stalled commit, but a `delivered` event could not, and a delivered message no longer fails. So a sender without
a replica told its client nothing. The randomized test exempted exactly this case, and the checker of a single machine excuses a late
notice if the recipient read the message in time. With the exemption removed, 20 of the test's 40 seeds failed (unit model).

## Options

1. **Show `delivered` after 2.5 s without a commit, as `failed` was.** Built first. A message is forwarded before its commit, so in any
   short stall `delivered` overtook its own `sent` event and its 202. In 6 of 600 seeds the client got the only notice of an ID that it
   did not know yet.
2. **Show `failed` with `unknown`, and settle it after the commit.** Not built. A cursor covers all notices up to one stamp, so one old
   message would have made every younger delivered message of its account fail too.
3. **Show a notice without a commit only when its deadline requires it.** Chosen. The receipt proves that the recipient has committed
   the message, so no loss at the sender can make the event false. Such a loss repeats the outcome.

## Other cases examined

| Case | Finding |
|---|---|
| `delivered` before the recipient can read the message | None found. The receipt and the `message` event wait for the same commit, also for a repeated copy and a cancel request. The randomized test now checks this at every step. |
| The recipient's relay stops between its receipt and its client's read | The message is readable again only when that relay has recovered. A run that is stopped before then counts it as `false_delivered` and `lost`. That would explain the one such message of run 5, but it was not shown. |
| The sender's relay is down or recovering at the deadline | The passed `deadline` is the notice, as documented. |
| The calendar clock is set back during a restart, by less than the message's age | The notice is late by that step. Nothing that survives a reboot can detect it. |
