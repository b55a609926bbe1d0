# Second independent check

This check was written apart from the code that it tests, and covers the changes since 720b947. Figures are from real processes on
loopback, one run each unless stated. Up to six clusters shared 8 cores and one ext4 disk, so the times are not benchmarks.

It ran on **090cd6f**, and again on **24c9c1f** after the last two fixes.

## Method

A Go program outside the repository, with only the standard library, used the HTTP API of
`hypermesh cluster up --rtt 20ms --loss 0.01`: 32 relays, 1,600 hosted accounts and 500 uneven conversations, about 1,200 messages/s.
It sent single requests and streamed batches, repeated each unanswered send under its idempotency key, and recorded every reply and
event. Eight relays had private caches, and four had clocks 5 minutes off. Epochs with unrelated graphs followed each other throughout,
with leads of 2 to 80 s.

| Promise | What the record had to show |
|---|---|
| P1 | Every 202 has one `sent` event and a notice, within 270 s unless its relay was down or not ready then. `delivered` and `"yes"` match the mailbox; `"no"` is never seen. Unknown outcomes settle. |
| P2 | Each message is seen once, in order, intact, by its recipient. A repeated key gives the same ID and epoch, and other content is never accepted under it. |
| P3 | Every held epoch's digest, sampled each second, equals that of `hypermesh embed`. |
| P4 | The event's epoch is that of the 202, unless the relay was killed while the send was unanswered. |
| P5 | A refused send leaves no event. 429 and 503 say when to retry. Refusals in other conversations are counted. |
| P7 | A relay with a failed disk is not ready while its primary is paused. No token or cursor is refused, no saved ID gets 404, and there is no `data_loss`. A third of the clients acknowledge, a third read twice, and a third read only at the end. |

P6 was checked only by reading a relay's settings. After each run, a loss, a duplicate and a swap were put into the record, and the
checker found each. A **reboot** is SIGKILL and a start of a build in which one line adds a variable to the boot ID. An **image** is
restored by overwriting files in place, which keeps their inodes and the stamps.

| Scenario | Faults |
|---|---|
| Full | One relay down for 285 s, and recipients hosted nowhere. Kills, also during a start; pauses; reboots. Data wiped, copied back, bit-flipped or restored from an image; old keys; images of both directories. A restart and a reboot of all relays. An even partition. A hot recipient that pauses for 18 s, returns to about 59,000 messages and is killed. |
| Upgrade | A cluster of 720b947 is stopped under load, half by SIGKILL, and resumed with the new program. Then a wipe, and file copies of both directories. |
| Overload | The same upgrade with a reboot and one wiped relay. 300 senders of large batches, with three kills and a wipe. Repeated kills during the start and the restore of a log of 30 to 50 MB. A one-way partition. |
| Recent image | A 10 s old image of both directories, with both replicas paused for 8 s. |
| Failover image | The log moves inside a partition of four relays. An earlier image is restored while the other three are paused for 25 s. |
| No replica | Three relays and a Python client. Receipts arrive while the sender has no replica. Then the replica returns, with the sender left running, killed or wiped. |

## Results

| Commit | Scenario | Saved | Result |
|---|---|---|---|
| 090cd6f | Full | 401,276 | passed, except finding 3; 1,037 failed with a notice |
| 090cd6f | Overload | 463,369 | passed |
| 090cd6f | Recent image | 37,566 | **failed** (finding 1) |
| 720b947 | Recent image | 54,814 | passed |
| 7752eb6, 24c9c1f | Recent image | 61,152; 56,646 | passed |
| 7752eb6 | Kills, reboots and detectable images with `reboot_quorum` | 147,549 | passed |
| 24c9c1f | Full | 401,527 | passed, except finding 3; 1,667 failed with a notice |
| 24c9c1f | Upgrade, with at least 2,859 pending messages and 120,580 unacknowledged events | 143,289 | passed |
| 24c9c1f | Overload | 525,585 | passed; 89,064 refused |
| 7752eb6, 24c9c1f | Failover image, five runs | 63,096 to 79,451 | **one failed** (finding 2) |
| 720b947 | Failover image, three runs | 65,493 to 67,626 | **two failed** |
| 090cd6f, 24c9c1f | No replica | 9 each | passed; `delivered` after 268 s |

The second full run had its reboots later. With the full wait, a relay that reboots just after a witness has died waits for that witness,
here for up to 285 s. For the same reason it no longer required readiness while three relays stayed down after the reboot of all.

All scenarios ran once more on **1318f87**, which samples congestion again while requests wait for a pacer. Full passed, except finding 3
(485 refusals): 379,578 saved, 378,202 delivered and 1,376 failed with a notice. Upgrade (119,458 saved), Overload (348,590), Recent image
(84,355) and No replica passed. Failover image (120,830) **failed** as in finding 2: 27 duplicates, one message out of order and 465
unsettled. The commit's test fails without its change to `delivery`; the `forward` tests pass without its change to hints. **Open:** the
overlay's `chargePace` has the same defect, because its token debt keeps the slowdown at the time of the charge. In a simulation of 30 relays,
queueing delays of 0.2, 1.5 and 4 s during an epoch change left far entries incomplete for 16, 156 and 438 s after the delay ended.

## Findings

1. **Fixed: the read quorum let a relay answer from an old log.** It was ready 4.5 s after the restore. Clients saw 87 messages twice,
   others out of order, and 404 for saved IDs. The documents disclosed the case, but P7 forbids it. Since 91b9a40 the quorum is
   [off by default](reboot-quorum.md). The cost: after a reboot of all relays with three staying down, 6 of 28 were ready after 26 s,
   against all 29 after 15 s with the quorum.
2. **[Fixed later](confirmed-failovers.md): an image from before an unannounced failover.** If the partition holds none of the ten
   named relays, the relay starts from the old log. Clients saw 17 messages twice and one out of order; with 720b947, 14 and 23 twice.
   No saved message was left without delivery or a notice, because the new replicas returned. Two things were not documented:
   - Clients get no `data_loss` event and no `cursor_expired`, so a recipient has no reason to expect duplicates.
   - 399 of 425 `data_loss` failures were not settled when the run ended. In the runs of 720b947 that sampled them, cancel requests had
     stopped. By the code, a later send raises the floor above those messages, and the answer is "forgotten".
3. **Open: a hot recipient causes refusals in other conversations.** In the full runs, 770 and 453 sends to other recipients got 429.
   With only that fault, 551 between two other relays did, against 1,994 with 720b947. Every sender also wrote to the hot account.
   `promises.md` now states that exception; the behaviour is unchanged.
4. **Documented cases that occurred.** In the overload runs, 949 and 1,559 sends arrived, were not saved before a kill, and got a later
   epoch in their 202. After the wipe without a replica, `delivered` was followed by `failed` and `settled`.
5. **`cluster up --resume` runs the program that created the cluster**, which it keeps in `launcher/`. The first upgrade run therefore
   tested two new relays among 30 old ones (134,278 saved; passed). Later runs replaced that file and compared the running program.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `TestOldKeysWaitForSuccessorsThatNoFormerMemberKnows`, disk image | six informed witnesses instead of one | **Loosened** in ffe1d78; restored in 91b9a40 |
| `TestPromisesHoldUnderRandomFaults` | allows a notice after `delivered` if a crash lost that record; requires an event by the deadline, and a readable message at each `delivered` | Weaker in that one documented case, stricter in two. Accepted. |
| A first start after a reboot | needs no operator | A changed requirement. An image from before the first commit is now detected only if a replica makes contact, as `durability.md` says. |
| `TestCommitsArePacedOnlyWhileTheDiskIsSlow`, which is new | settles for 2 s instead of 1 s, since 123e327 | Its timing was relaxed, but not its limits. It checks no promise. |
| The overlay's `requireDelivery` | 2,000 greedy attempts instead of 1,000 in each mode | As strict: no attempt starts in recovery mode now. |
| `TestOriginIsToldOnceWhenAnAbsentTargetReturns` | replaced by `TestOriginGetsOneHintDespiteAnySingleFault` | Stricter |
| The history checker's `late_notices` | counts a late `delivered` | Stricter |

No limit, timing, workload or seed changed in `faulttest` or in the simulator's existing scenarios. The replica package's random faults
use at most six relays, too few for the quorum to excuse any. With 8 to 14, `TestRandomFaultsWithOneFailedDisk` passed 200 seeds with the quorum
on, so it would not have found finding 1. `TestRecentImageWaitsForBothReplicas` covers that now.

## Not covered

Power loss: SIGKILL keeps the page cache, so the AIO sync paths were read and exercised, but a missing sync would not have shown. Also full
disks, hostile peers, loops, account moves, token revocation, the retry of failed messages, memory bounds, recovery times, more than 32
relays, and `faulttest -full`. Notice times are unknown for the clients that read only at the end.
