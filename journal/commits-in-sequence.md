# Giving up the overlap of the two commits

## Problem

[Tentative forwarding](tentative-forwarding.md) saved a round trip, and left two faults as bounds. 6b503134 had neither, and the overlap was the only cause of both.

| Fault | Failed disks | Effect |
|---|---|---|
| The recipient is rolled back to a snapshot from between a tentative record and its confirmation | 1 | [A message that was shown and reported as delivered is lost](bugs/deduplication/rollback-loses-delivered-message.md). |
| The sender loses its disk before its commit, and the recipient is restored, or loses power while its disk lags | 1 or 2 | [An unsaved send arrives](bugs/deduplication/restore-delivers-unsaved-send.md). |

## Why no rule at the start removes both

With the commits in parallel, the recipient learns of the sender's commit just before it shows the message, so that fact is on one of its disks.
If that disk is lost or rolled back, the start sees a tentative record without a resolution. In one history a client has read the message. In the other the sender never
committed, and has lost its disk. The recipient and its replicas have the same bytes in both. Only the sender differs, and it may be off for a night.

| Option | Result |
|---|---|
| Confirm after every reboot, and not only after a restore | No loss. But any reboot of the recipient then shows an unsaved send whose sender loses its disk. |
| Send the receipt only after the confirmation's commit | No loss, at no cost to the recipient's latency. A client that has read the message gets it twice, and the unsaved send still arrives. |
| That, and let cursors that have passed the stamp skip the repetition | Two devices then see different orders. |
| Ask the sender | Without a timeout, an absent sender hides a whole mailbox. With one, the rule for after the timeout is one of the above. |
| Replicate the confirmation before showing the message | Safe, and exactly as slow as commits in sequence. |
| **A message leaves after its sender's commit** | Chosen. |

Only the chosen one was built; the others are arguments. A message within one log still shares one commit, since no disk can have the recipient's record without the sender's.

## Cost

Real processes on three cores of a busy 32-core guest, three alternating runs each. "After" is 2edab1ba with no tentative attempts. No run lost, repeated or reordered a message.

```sh
G="meshlab generate --conversation-share 0.8"
$G --accounts 1600 --relays 32 --rate 128 --duration 12s --seed 405 --out quiet
$G --accounts 5000 --relays 20 --placement zipf --rate 1500 --duration 10s --seed 404 --out zipf
meshlab bench --workload WORKLOAD --rtt 80ms --warmup 6s
```

| Workload | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|
| `quiet`, before | 127, 126, 126 | 252, 252, 254 | 2,930, 3,203, 2,891 |
| `quiet`, after | 207, 207, 207 | 360, 332, 336 | 2,546, 2,852, 2,604 |
| `zipf`, before | 150, 148, 148 | 229, 219, 209 | 737, 777, 747 |
| `zipf`, after | 234, 234, 234 | 307, 299, 303 | 778, 655, 689 |

On an idle machine, b90af6ad alternated with dc4c931b three times. [The manual](../docs/performance.md#calm-traffic) has three of the workloads. In [the fourth](cost-of-the-bug-fixes.md#method), with two groups
among 40 relays, the p50 went from 154 to 240 ms, the p99 from 303 to 389 ms, and the CPU time from 471-510 to 422-436 µs. The manual's former figures, of b1ec62a3 and 6b503134, had p99s of 299-426 and 504-729 ms
for the largest relays, 279-283 and 393 ms for the Zipf ones, and 246-248 and 328 ms for the quiet ones.

So a message takes one more round trip to a replica, and **the target of a p99 of 300 ms at 80 ms is missed**. Relays whose primaries are under 10 ms away, and groups, never sent tentatively, and lose nothing.

## What stays

96185ffc is the last commit with the overlap and its model. The records and the frames are unchanged.

- A tentative attempt of an earlier release is answered as `discarded`. Its sender repeats it after the commit, so such a message crosses the mesh twice until that relay is upgraded.
  Holding it in memory would save that, for a queue with timers that only an upgrade uses.
- A start resolves what an earlier release has left by that release's rule. So if the upgrade follows a crash and a disk fails too, the two faults can still hit the last 0.3 s of that release.
  The first version always confirmed, which is simpler, but [showed an unsaved send after a plain kill](bugs/upgrades/upgrade-shows-unsaved-send.md).
- `scenarios/upgrade-tentative-messages` runs both directions beside dc4c931b, and upgrades a relay that was killed under traffic.

## Tests that changed

Those of the protocol's own steps are gone with it. The random-fault models keep their seeds, and now let any relay lose its uncommitted records, which they allowed only for one.
`TestRecipientStopsAtEveryStepOfAMessage` has the new instants and one more fault. The mesh tests of a disk failure just after a receipt wait one round trip longer for that receipt.
`sim.TestLaterMessagesTakeOneHopThroughAnEpochChange` and `TestSlowDisksAddOnlyTheirOwnLatency` have the limits again that f3c7b79d lowered with the overlap: a p50 of 210 ms instead of 130, and a p99 of 320 ms instead of 300.
