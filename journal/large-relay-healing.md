# Why large relays healed slowly

## Problem

With skewed placement on 2,560 relays, some messages took over 25 s after a partition healed ([scale-runs](scale-runs.md), run 16).
The limit is 15 s. The machines were half idle, and the slow recipients were on the large relays of the cut-off site.

## Reproduction

Times are from the healing to the arrival of each message that waited for it. A quarter of the relays is cut off for 32 s, and a tenth is offline.

The simulator did not show it even at that size: p99 3.0 s. Real processes did, once the large relays had 13,000 accounts: 600 of them on
8 cores gave a p99 of 16.8 s and a maximum of 49 s. The difference is that a busy real relay advances only once in 7 to 20 ms.

So I added a model to a private build of the simulator. A relay with over 500 accounts advanced every 7 ms, and was busy for 70 µs for each
claim, 250 µs for each handshake, and about 5 µs for each datagram and frame. Signatures were not checked. That gave a p99 of 25.6 s at 2,560 relays.

## Causes

**Advertisements starved the repairs.** One `Advance` has a budget of about 1 ms, and the pass over all peers came before the ring's work.
After a partition, 1,700 small relays subscribe to 4,000 accounts each: 27,000 frames, at 4.4 a call. With 600 relays, a large one had 21,841 slots pending and ran
no task for 35 s. Small neighbours linked to it themselves, which hid the fault, but two starved relays did not link to each other.

**The budget assumed a call every millisecond.** A batching relay made 16 link requests a call, so at most 2,300 a second.

**The limit of 4,096 hints caused a livelock**, seen only with 200,000 accounts. A task whose lookup found a contact could not store it, and looked it
up again. Once all 1,024 tasks did that, no queued slot ever used its hint: 96,000 stayed pending, at 5,600 lookups a second, until I stopped the run.
Hints are now bounded only by the number of slots.

## Each change's gain

With the model, one seed; all three are in `b0925ea`.

| Relays; accounts on a large one | Version | p50; p99; maximum, s | Cold start, s |
|---|---|---|---|
| 600; 13,000 | `1e01e7e` | 2.8; 7.3; 36.5 | 33 |
| | Nearest entries first, with the pacer of `4db1695` | 3.2; 5.6; 11.0 | 34 |
| | A late call also gets up to nine budgets | 3.4; 5.2; 12.1 | 23 |
| 200; 200,000 | The same | not finished after 55 s | |
| | No limit on hints | 7.3; 18.6; 22.1 | 84 |
| 2,560; 4,000 | `1e01e7e` | 2.8; 25.6; 37.4 | 31 |
| | `02d8641`, which also has the sender's new probing | 2.3; 4.2; 6.6 | 25 |

The larger budget helps the cold start, and not the healing at 13,000 accounts. `docs/performance.md` has the real runs.

## Wrong guesses

- The pacing debt ([overlay-traffic](overlay-traffic.md)) delays only far entries, on which delivery does not depend.
- I expected the throttle to be the cause, since it cuts the task window to 1/16. It was at level 0 or 1 throughout the stall.

## Remembering valid claims

With 200,000 accounts the merge changes about 250,000 neighbours, and each needed a signature check on the relay's one protocol thread.
Nearly all of them had been neighbours before the partition. So a relay now keeps the SHA-256 digests of valid claims, in two generations of two for
each hosted account. Checking on other cores would have made every use of a claim asynchronous.

These are real processes on 8 or 10 cores of a busy machine, with the command of `docs/performance.md`. The rows are in the order of the runs.

| Version | p50; p99; maximum, s |
|---|---|
| Before; one large relay reached no replica during the cut | 8.4; 28.6; 38.9 |
| **With the digests** | 5.6; 16.3; 20.7 |
| The same | 7.4; 19.4; 24.1 |
| The same | 6.8; 19.2; 24.1 |
| Also 4,096 concurrent tasks instead of 1,024 (dropped) | 8.1; 19.2; 25.1 |
| Before | 11.5; 25.9; 39.8 |

## What remains

The target of 15 s is still missed at that size, and the cause is not established. It is no longer the large relays' CPU: they used 16 and 25% of a core
during the merge, and a third of the machine was idle. Nor is it the task window. Nine tenths of the messages for a large relay arrive within 15 s, and all of those for
small ones. Repairing first the slots for which messages wait is not built.

## Joining on a starved machine

The [third check](third-check.md) saw restarted relays that were still linking after 60 s. With three clusters of 32 relays and their clients on one core,
a restart of every relay took 29, 29 and 52 s, which is at most half a CPU-second a relay. One such cluster alone took 17 s. We found no sign of a livelock, and changed nothing.
