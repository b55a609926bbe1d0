# Simulator

## Problem

The promises concern rare interleavings: a disk lost during a change of replicas, a restart inside an
epoch change, a notice due after 270 s. Real processes reach few of them a minute and replay none.
Each state machine had its own tests, but nothing ran all of them together under faults. Every figure
here is from simulation.

## Design

- **Each seed enables a subset of the fault kinds**, and bursts of messages precede each fault by 2 ms
  to 500 ms, so that faults find messages at every step.
- **Counters are checks too.** Events that need a hostile peer, such as malformed packets, must count
  zero. Two of the bugs below changed nothing that a client saw and were found only that way.
- **Parallel hosts.** No datagram is faster than the least latency, so hosts can run a window of that
  length independently. Simultaneous datagrams are ordered by sender, which makes the result independent
  of the worker count. Small scenarios use one queue and run seeds in parallel instead.
- **Real cryptography**, except X25519 in handshakes from 100 relays on. In small scenarios X25519 took
  17% of the CPU time and signature checks 12%. A seed costs about 0.6 CPU-seconds.

## Bugs found

A seed reproduces a failure only with the code of its time, so each fix names its regression test.

| Seeds | Symptom | Cause and fix | Test |
|---|---|---|---|
| 8, 10, 12; 34 of the first 200 | Messages failed with `no_route` in a healthy mesh. | The overlay kept one key per account, so an account with a changed key was unreachable in the other epochs. It now keeps all. The fix was made independently; the failures ended with it. | random scenarios |
| 87, 125, 153; 9 of 400 | A relay never became ready, and its messages got no notice. | A write error during recovery left the log without a deadline, so nothing read the error. It now makes `Advance` due. | `TestWriteErrorMakesAdvanceDue` |
| 1061, 1171 (ef89f17) | 20 duplicates and 2 reorderings. | A rolled-back disk image looks intact, and after a reboot a relay waited only 20 s for its primary replica. It now waits for the answer. The cost: a rebooted relay is unavailable while that replica is offline. | `TestRolledBackDiskImageWaitsForThePrimary` |
| 36 (ef89f17) | Honest packets counted as malformed. | A busy reply for a finished conversation reached the receipt parser. | `TestLateBusyReplyIsNotCountedAsMalformed` |
| 2667 (761bda8) | 13 notices after nearly 6 minutes. | The disk was full, and a provisional notice waited for the local sync. It no longer does. | `TestNoticeMeetsItsDeadlineWhileTheDiskAcceptsNoWrite` |
| 4047 (b32a852) | Cancel requests rejected as malformed. | After a restart an older epoch was active for 2 s. Cancels and retries now wait for their message's epoch. | `TestCancelWaitsUntilTheEpochOfItsMessageIsActiveAgain` |

The disk-image bug was missed at first: 2,000 seeds passed the clients' checks, but their summed
counters showed 3 late records, which no fault in the model should cause. That led to a fault that kills
the victim's current replicas, and 2 of the next 1,200 seeds showed duplicates.

## An exemption that was wrong

Seeds 1386 and 3505 (761bda8): a relay gets an old keys directory and loses its data, while a partition
separates it from replicas that it recruited after that backup. Nothing that it could reach knew of them,
so after 20 s it started from an older log, and clients later saw duplicates. I judged that undecidable, and
the sweep listed such runs apart. It was undecidable only with what the relay had recorded beforehand.
[Witnesses](restore-witnesses.md) record enough, and the exemption is removed.

## Errors in my own checks

- A heal was recorded as an isolation, which failed 50 of the first 200 seeds.
- Seed 139: the 20 s after which an isolated relay must refuse included time in which it was paused.
- Seeds 16 and 137: a submission was forwarded, lost unsaved in a crash, and repeated under the same
  idempotency key in the next epoch. It arrived once, in the first epoch. The check now accepts exactly
  the epochs of earlier submissions of that key.
- Seeds 971, 1405 and 1579: a client retried a failed message whose save it had never seen, and my
  pending count became negative. Clients now retry only messages that they saw saved.
- Seed 8903: a repeated send was answered after an explicit retry of the same message, with the retry's
  epoch, and I recorded that reply against the first send.

### Independent review of these corrections

| Correction | Verdict | Change |
|---|---|---|
| A heal is no isolation | Right. | None. |
| Paused time | Too lenient: any pause, however short, restarted the 20 s. | The limit grows by the length of the pause only. |
| Epoch of a repeated send | Too lenient: it did not require the crash, so a relay that moved a saved message to another epoch could pass. It also accepted a case that `docs/promises.md` did not state. | The two submissions must reach different processes, and the case is documented. It occurs with real processes too (`final-check.md`). |
| Retry only what was seen saved | It narrows the workload and weakens no check. A retry of a send with only a provisional notice is now not simulated. | None. |
| Reply after a retry | Right, but it showed how little was checked after a retry: one that was dropped silently passed, on the first notice. | A retry needs its own notice or a delivery, and nothing may arrive between `"no"` and the retry. |
| The exemption under "Not fixed" | The condition is narrow and is assumption 2 of `docs/design/durability.md`, but it excused every violation in the run. If both directories share a disk, it is a real gap in P7. | Loops, phantoms and corrupted, misdelivered or refused messages now fail such a run too. |

Seeds 1 to 400 pass the stricter checks.

## 10,000 seeds

Seeds 1 to 10,000 at commit 73465d7 sent 3,095,096 messages: 2,413,965 were delivered, 48,020 failed
with a notice and 20,715 were retried. The slowest recovery took 27.8 s. 9,997 seeds passed. Seed 8903
was the checker's error above, and passes after its correction. Seeds 1386 and 9600 are the case under
"An exemption that was wrong". Earlier sweeps that hit a time limit lost the numbers of a few failed seeds; this run covers
their ranges.

All 10,000 passed at 24c9c1f and again at 1318f87. The last such sweep predates version 0.1.0, and had a slowest recovery of 28.9 s. They missed the stalled pacer that the second commit fixes (`scale-runs.md`, run 15).

## Limits of the evidence

Random scenarios average 1.1 hops, local and neighbouring recipients included, because ring neighbours
and anchors link most of 32 relays. Long routes under faults rest on one 100-relay test, with strangers
over 2.5 hops apart.

## Scale

The table is in `docs/testing.md`. At 2,000 relays with 5 accounts each, a relay took 680 KB of heap:
38% disk buffers and 20% expanded link keys. So the largest runs use 5 accounts a relay instead of 50.
The 40,000-relay run had 30%, 71%, 90% and 98.7% of its relays ready after 10, 20, 30 and 40 virtual
seconds, and was stopped at 10 minutes and 51 GB. At 20,000 relays, 290,663 initiations were dropped at
the handshake limit and one relay held 9,764 links. I take the three bootstrap relays, at 1,000
handshakes a second each, to be what bounds a cold start, but did not test more of them.
