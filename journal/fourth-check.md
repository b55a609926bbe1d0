# Fourth independent check

This check was written apart from the code that it tests, and covers the changes since 0fa4a26. A first pass ran on ec8baff, 8109e7a and
43ad0b7. The results below are from **e8e315f**: real processes on loopback, one run each, with three cores for each cluster and its client.
Other tests shared the disk, so the times are not benchmarks.

## Method

The client, the cluster of 32 relays and the checks of P1 to P5 and P7 are those of the [second](second-check.md) and
[third](third-check.md) checks. Half of the relays' clients now also acknowledge on an event stream. The product's diff was read, and these promises were added:

| Promise | What the record had to show |
|---|---|
| A dropping relay is routed around | No message fails while a modified build acknowledges and drops its transit messages, or also replies "queued". |
| The first start generates the key | Copies of a directory from after `init` start after a reboot, with distinct keys. A used relay never gets a new key. |
| `confirm-first-start` overrides nothing else | It gets 409 in every wait that follows a wipe, a copy or an image. A false one gives every account `data_loss`. |
| The ring buffer and later commits lose nothing | Every 202 survives kills and wipes under large messages, lagging replicas and overload. |
| A few slow recipients are refused alone | Their senders' other conversations, established or new, get no 429. |
| Two reads differ only in overtaking notices | `message` and `sent` events are always equal. Notices differ only if a message of that account neared its deadline, and final outcomes agree. |
| A manifest may be saved late | Killing all relays just after an activation breaks no promise. |
| Old data opens, and mixed versions work | Upgrades under load break no promise. |

Two controls show that the check can fail. After each run, a loss, a duplicate and a swap were put into the record, and each was found.
And 0fa4a26 failed 388 of 158,800 messages beside the relay that replies "queued", with a 60 s deadline.

## Results

**No promise was broken in 18 runs with 3,368,319 saved messages.** No relay counted a loop, and all 15 improper confirmations were refused.

| Scenario | Saved | Failed with a notice |
|---|---|---|
| A dropping relay for 300 s, with the real deadline | 513,936 | 0; the slowest receipt took 7.4 s |
| One that also replies "queued": the real deadline; 60 s | 513,675; 157,350 | 0; the slowest took 18 s |
| A dropping relay during kills, epochs and a partition | 91,648 | 0 |
| Full: a dead relay, a hot recipient, wipes, kills, reboots, a partition | 275,925 | 974 to or from the dead relay, 757 to unhosted accounts |
| Rolling upgrade from 0fa4a26, with kills and a wipe of each version half way | 123,344 | 0 |
| Mixed versions with a dropping relay, then an upgrade with a reboot | 105,512 | 0 |
| From 1e01e7e: restore from old replicas, mixed versions, clean reboot of all | 30,084 | 0 |
| From 720b947, then overload, restores of a 119 MB log and a one-way partition | 656,975 | 0 |
| Large messages, paused replicas, kills and a wipe; a backup from before the first commit | 24,133 | 0 |
| Old, flipped and imaged directories | 73,100 | 0 |
| Recent image, failover image, `rsync`; clean images | 58,713; 28,046 | 0 |
| 1, 3 and 8 recipients whose relays run for 5% of the time | 141,594 | 0; 2,654 refusals with 429, none in another conversation |
| 1 and 4 hot recipients paused; eight relays paused for 35 s | 281,664 | 0 |
| Three kills of all relays, with epochs that have no lead | 77,293 | 0 |
| Six relays isolated beyond a 20 s deadline, four then killed; sends to unhosted accounts | 35,199 | as intended; two reads differed for 30 accounts, all as `delivery.md` allows |
| Kills with `retention` 60 s, a 30 s deadline and frequent compaction | 180,128 | 66 (finding 4) |

The full run took 265 s to drain. The record shows why: a send to an unhosted account was repeated, and saved, when the dead relay returned.

## Findings

1. **Fixed in 086609c: a backup without a key got a new key beside a used data directory.** The relay then exited with an error about the log, which was intact.
2. **Documented in 086609c: a kill while the key is generated makes the next start wait for `confirm-first-start`.** That took 4 of 12 kills that aimed at this window. Each confirmation worked.
3. **Outside the fault model: a false confirmation costs what `accept-data-loss` does.** In a further run of 23,091 messages, with the replicas paused, all 50 accounts got
   `data_loss`. Clients saw 34 duplicates, 7 messages out of order, 31 missing `sent` events, 404 for saved IDs, and 245 failures as `forgotten`. `durability.md` now says that messages can then be repeated.
4. **Open, and costs only time: a restarted relay is reached later in an epoch that it has not activated.** All 66 failures came from the two relays whose clocks were 5 minutes fast,
   in an epoch that only they had activated. Their recipients' relays were killed repeatedly, and received from other senders up to about 10 s earlier. Every outcome was settled.
   The paced construction of a future epoch's ring would explain it, but that is **not established**.

## Changed tests

No limit, timing, workload or seed of a fault test was loosened. Two unit tests were, and both are restored.

| Test | Change | Verdict |
|---|---|---|
| `TestRecentRecordsFollowTheWriteRate` | checked record 50 instead of the first, on which the ring buffer failed | **Loosened.** 376a27d fixed the buffer and restored the test. |
| `TestBacklogOfJobsAddsProcessorsAndLeavesOneFree` | its steps no longer tested `backlogDelay` | **Loosened.** Restored in a4f63d1. |
| The benchmarks `wide-area` and `long-lead` | exempt the hot relay from niceness | **Easier.** `performance.md` says so, and has a run without the exemption. |
| The soak in `resources.md` | 45 minutes with 5 of retention and a 150 s deadline, instead of 70 with the defaults | Not comparable; the page states the settings. |
| Two tests that a first start needs the operator | merged, with the new command | Stricter: no data loss may be reported. |
| `TestWorkersDrainTheQueueWithoutAnotherCall` | three workers instead of two | Its earlier form still passed on 8109e7a. It does not reach `lastWorkerBacklog`. |
| `TestOnlyMessagesForTheHotRecipientWaitForASharedCommit`, `TestBatchIntervalFollowsTimerLateness`, `TestResumedRelayAnswersOnlyCurrentInitiations` | values of new policies | As exact as before. |
| `TestEveryOperationMatchesOpenAPIFile` | requires no success of the new operation | Unchanged for the others. |
| The delivery model, the hostile peers of `faulttest`, the key file and hot recipient tests | more assertions or cases | Stricter |
| `TestBacklogStopsGrowingOnceItQueues` | new, with a range of 40 to 100 | Effective: 78 with its fix, 501 without. |

Other changes only follow new signatures or add tests.

P1 to P7 are unchanged, and the threat model is stricter. Three client guarantees are narrower. Two describe what relays already did: a stored cursor
gives each *message* once, not each event, and a second notice may replace `settled`. The third is new: an unconfirmed `ack` on a stream becomes durable within about a second, not with a commit of its own.

## Not covered

Power loss (see [its own check](power-loss.md)), full disks, P6, account moves, token revocation, the retry of failed messages, memory bounds, recovery times, more than 32
relays, and `faulttest -full`. Only one hostile relay, which dropped every message. The third check's scenarios with wiped or restored witnesses, `accept-data-loss`, no replica and two survivors were not repeated.
