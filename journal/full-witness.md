# A witness that stored nothing

## Problem

In the run of 40,000 relays, seven relays on six healthy machines refused sends for about seven minutes: "nothing can be saved until the change of replicas is recorded by any 1 of" two relays.
They recovered when the offline tenth returned.

## Wrong guesses

| Guess | Test | Result |
|---|---|---|
| A restart after a long absence misses its write quorum | About 400 restarts under churn in two simulators, and 50 with real processes | None blocked |
| The same, with both replicas gone and slow disks | 300 seeds | None blocked |
| A confirmation is lost in a race at a cold start | 120 seeds with staggered starts, loss and disks of up to 0.9 s | Every relay had eight or more established relays |

On the two machines that were examined, messages had waited since the first second, so the relays had never stopped. And every list had exactly two names, where a healthy relay has ten.

## Cause

A newcomer is established once two established relays have stored a membership that names it. At a cold start the first membership often names only the primary and one
witness, and that can be a bootstrap relay. Its table was limited to 4 MiB, about 2,500 owners. Beyond that it counted the announcement as refused and said nothing.
Its link stayed up, so it was never replaced, and the other eight relays stayed newcomers. The loss of the primary then blocked the log.

`TestFullWitnessDoesNotKeepLaterRelaysUnconfirmed` gives the same message. That the witnesses of that run were full is inferred: their counters were not kept.

## Options

| Option | Decision |
|---|---|
| Never choose a bootstrap relay | No. With Zipf placement, a large relay is a peer of most small ones, and fills up in the same way. |
| Replace a witness that does not confirm in time | No. A slow one does store the membership, and dropping it lets a single disk confirm the next. |
| **A witness says in its hello that it is full** | Built. Owners skip it, and drop it if they had already chosen it. It stores nothing of theirs, so that loses no evidence. |

The limit is now 128 linked owners, where the mean is ten. Every announcement rewrites the whole table, which was 46% of all allocation of a relay with 256.
