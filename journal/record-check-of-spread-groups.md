# A recorded check of spread groups, arrays, histories and sign-up

This check was written apart from the code that it tests, and extends [the last one](record-check-of-groups.md). Every result is from real processes on loopback, one run each, at a load of 30 to 200
from other programs, so no time here is a benchmark. **No run lost, repeated or misdelivered a message.**

## What the record must also show

| Promise | Rule |
|---|---|
| Several recipients | `deliveries.py` rewrites a message as one for each recipient, so every earlier rule applies to each delivery. One `sent` names all, so any subset is a violation. No delivery is confirmed twice, and a status's counts agree with its list. |
| History | A conversation, read in small pages during the faults, has the mailbox's events in order, up to the last that any earlier read showed. At the end all conversations are complete, and sorted by their last events. |
| Strangers, ephemeral messages | An answer is not marked. An ephemeral message reaches only its recipient, at most once for each reader. |
| Sign-up | Three clients race for each invitation, and repeat after lost replies. Exactly one wins, no account is invited or granted twice, and the token keeps working. |
| A group without a majority | No send gets 202, each 503 from 2 s on names the cause, and the other rules find nothing lost. |

Not checked: deletions and expiry of histories, `accept` and quotas, adoption, and accepted data losses.

New faults are a group that grows and shrinks, and a **power loss** of one machine, a majority or all. Each machine has an ext4 image, which `EXT4_IOC_SHUTDOWN` stops without a flush; the next start has a new
boot ID. A file that is written just before was dropped in all 72 losses that probed it in the first eleven runs. The device has no volatile cache, so a direct write that lacks its sync survives, and no sector is torn.

## Runs

| Seed | Commit | Groups x machines, shards | Emphasis | Faults | Saved deliveries | In arrays |
|---|---|---|---|---|---|---|
| 31 | de691c13 | 2 x 3, 4 | The former script | 41 | 15,764 | |
| 32 | fb3196f3 | 2 x 3, 4 | All faults of one machine | 34 | 18,140 | 5,370 |
| 33 | ded69c20 | 1 x 6, 8 | The same, and 3 outages | 32 | 22,612 | 8,917 |
| 34 | 0c2eb644 | 2 x 3, 4 | 21 outages of a majority or all | 59 | 20,936 | 8,840 |
| 35 | 235b8744 | Single relays | Outages past the deadline | 50 | 17,627 | 7,029 |
| 36 | cd35a03d | 2 x 5, 5; 5 voters | 20 changes of the machines, 31 moves | 126 | 25,542 | 11,043 |
| 37 | 54eedf7c | 2 x 6, 12 | 4,000 idle accounts, 16 epochs | 105 | 26,518 | 7,897 |
| 38 | 54eedf7c | 2 x 3, 6 | Only planned stops and changes | 54 | 14,673 | 5,563 |
| 39 | bc7b133d | 2 x 5, 6 | Also single relays' faults, and partitions | 80 | 24,018 | 10,263 |
| 40 | bc7b133d | Single relays | 33 power losses, 34 moves | 143 | 26,070 | 12,479 |
| 41 | 36ed9fbe | 3 x 3, 6 | 62 pauses, 67 cuts, 25 power losses | 185 | 23,939 | 9,641 |
| 41 | ce6c86df | 3 x 3, 6 | All faults of groups | 131 | 18,869 | Not counted |
| 37 | ce6c86df | 2 x 6, 12 | All faults of groups | 89 | 20,129 | Not counted |
| 40 | ce6c86df | Single relays | As above | 122 | 17,828 | Not counted |

In the first eleven runs, no message failed where only groups did, except by a cancellation or a block. These were the findings, as of those commits:

| Finding | Cause |
|---|---|
| Seed 39: a retry of two deliveries listed one in its 202, and the other arrived out of order | Their deadlines differed by 1 microsecond, and the 202 lists those with the latest. The checker reports this as `reordered_message`. |
| Seed 38: a removed machine holds each request for 5 s before it refuses | It waits for a leader that it can never learn of. |
| Seed 38: one of 23 planned stops refused 16 lines with `not_ready` | Not traced. A separate script had 2 such refusals in 2,367 sends and 6 stops. |
| Seed 37: a group of 7 refuses the join that precedes a replacement | It is at its limit. The script now removes a machine instead. |
| An array of one name has the status of a single recipient | As in the OpenAPI file, although the reference promised the counts for any array. |
| Seed 33: an answer was marked as a stranger's after an unfollow | Only writes to strangers are remembered, which the reference's definition omitted. The rule now skips former followees. |
| Seed 40: a repeated array's 202 had the epoch of one recipient's retry | The checker was wrong. It takes an array's epoch from the first request and the events. |
| Seed 39: a final `epoch_unavailable` with `unknown`, settled as `yes` | The checker was wrong: the sender's majority had just rebooted at the deadline, and the reason is that of the last wait. |
| Seed 41 at ce6c86df: `superseded` and `no` without a block | The checker was wrong. A leader that was cut off from its group answered a `cancel` with `unavailable`, but the recipient barred the message. The outcome is true and was requested, so a `cancel` without a definite reply now excuses that reason. |

## The three relaxed rules

| Reason | It was excused by | Now it needs |
|---|---|---|
| `superseded` | Any earlier block of the pair, however long ago it had ended | `no`, a block during the message's life, and a fault that can lose the refusal. `blocked` needs the first two. |
| `storage_error` | Any fault of the sender, even a clock step, or any partition | A sender that was cut off, or a group's outage. A partition between homes excuses no group. |
| `epoch_unavailable` | Being provisional | A restart or move of either home. A final one must also be at its deadline; that was a violation before. |

The checker reports all of 37 falsified records.

## Changed tests, since e78fea87

| Change | Verdict |
|---|---|
| The tentative tests' pair are not each other's replicas | As strict: only the choice of the pair changed. |
| `TestTwoLostDeletionsKeepLateMessagesOutOfTheFirstCreation` reissues a second time | Stricter. It also requires the first token to be void, as the recovery guide states. |
| The fault tests are three packages | Compared function by function: only receivers and names differ. |
| Saturation and overload, against 6b503134 | The same loads, seeds and limits, except one lower p99. Four expected failures must now pass. |
| A silent link that serves only routes ends after 30 s and 12 probes, not 10 s and 6; the test of delayed small commits is gone | Both rules changed on purpose, and have new tests. |
| Groups' tests | As strict or stricter. The simulator now gives a group's machines different calendars, and allows for that skew in a deadline. |
| Five of 17 ports: the revocation during a restore, the unblock, the rolled-back witness, the resumed stream and the clock step | They have their scripts' triggers and assertions. The last requires 150 s without a notice, not 135. |
