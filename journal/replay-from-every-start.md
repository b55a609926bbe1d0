# A replay from every start

An independent check of dc4c931b found two restarts that changed the state, although [the simulator compares](one-apply.md) it with a replay.

## Why the comparison missed them

| It did | So it missed |
|---|---|
| Allow any failed message that only the replay had, as a harmless eviction | [Revived failures](bugs/storage/restart-revives-dropped-failures.md), which are charged |
| Replay only from where a restart would, just then | [Runs](bugs/deduplication/second-restart-forgets-idempotency-keys.md) that mean something else from an earlier start. No follower was compared. |
| Skip the history once the replay had expired any of it, and otherwise look only for a key's presence | [A replaced entry that hides a newer one](bugs/deduplication/restated-key-hides-newer-one.md) |
| Run with logs of 16 GiB | Both triggers: no share was ever exhausted, and one run always took every key. |

It now replays from the log's start and from each checkpoint in it, with no expiry, and requires the same messages and the same entry for each key. A follower must have
all that a restart would. A new kind of scenario has logs of 0.5 or 1 MiB, lists with a dead recipient, and a restart or handover every 12 s, and compares every 10 s.

With this check and scenario on dc4c931b's engine, 15 of the first 40 seeds report a lost key, and 15 a revived failure; the default sweep has three and four of those. With the fixes, no replay differs in 300 seeds.

One seed first failed for another reason: `failed_messages` of 16 ends failures as `forgotten`, as documented, and the checker expected a settlement. It now accepts as many of those as there were failures beyond the limit,
which is none in every other scenario. The new scenario has no liveness checks, since it must refuse sends.

Once a shortage no longer deleted histories, 20 of the 200 seeds failed: full histories refused mail for good, so messages timed out, and their clients' retries got 429, or 404 beyond `failed_messages`. Both are specified,
but the simulator's client expects every retry to be saved. In this scenario, only clients without a history retry, and only with the default `failed_messages`. A run also waits until a slow recipient has read a retried message.
One of the first 300 seeds still fails, 30064771331: one failure is not settled within the 15 minutes. Its recipient answers busy, and the run has full pair tables and logs, at which a cancel request gets no answer. That was not traced further.

## Runs

| Option | Result |
|---|---|
| A replay dates an entry by its latest record | Safe for every log, so it is the rule for reading. Alone, it lets a promoted follower plan runs that remove nothing. |
| A restatement moves the entry to the end, also at the leader | Exact, but every trim would then make a follower of dc4c931b drop keys. |
| Always replay from the latest checkpoint | A follower starts earlier anyway. |
| **An archival takes all entries, and names the log's end** | No restatement can lie beyond that position, so every version reads it alike. A busy relay's run already took nearly all. |

## One status

A delivery without an entry has either arrived or failed, and both expire.

| Option | Result |
|---|---|
| Keep failures longest, and take an absent delivery for delivered | Wrong for failures that dc4c931b or `failed_messages` has dropped |
| Restate the receipts every half hour | Up to 11 kB for each waiting message, 336 times in a week, and a timer |
| A count in the restated event's stamp | The merge of late tails identifies a send by its stamp. |
| **A bit set in its peer handle**, which nothing reads there | No new record, and dc4c931b passes it on. A missing bit only lowers the count. |

## Changes outside `Apply`

| Change | Now |
|---|---|
| Eviction of a failure, in three cases | Removed, or recorded |
| Expiry of history, pairs, fingerprints and dead contents; a follower's own sweep of pairs | Kept. They are the only things that the check lets a replay have in excess, and a pair only below the horizon. Fingerprints are not compared. |
| New positions of relocated settings, pairs and chunks, for which the leader skips `Apply` | Kept. A wrong position loses data in a replay from the next mark, which the check performs. |
| Empty pairs, times of use, visibility, indexes of runs, listed credentials | Kept: volatile, or repeated by every start |

Recording the expiries was not tried. It would add a record for each idle pair, and followers of dc4c931b would still sweep by themselves.
