# Routing around a relay that acknowledges and drops

## Problem

The [third check](third-check.md) found that one such relay made 126 of 449,626 messages fail with a notice, between live relays.
The existing fault test missed it: its peer forwards under one message a second, and no busy pair's path. A unit test with a model of
the paths did not reproduce it either, because the model assumed that one of two complementary halves always works.

`TestDroppingRelayIsRoutedAround` does reproduce it, with whole relays in the simulator. It took three tries. With an ordinary dropper
and ring offsets 1, 2 and 4, nothing failed. It needs a dropper with three relays' accounts, and the thin tables of a scaled cluster.

## Causes

1. **A working path could not be used again.** A varied attempt started at a freshly drawn peer. If one path in ten worked, a busy pair's
   messages each needed ten attempts, 4 s apart, and the backlog grew.
2. **The choice was forgotten,** after 10 s or when the conversation closed.
3. **Some pairs had almost no path.** Tables showed accounts with one honest relay linked to them. A hop used the avoided half if nothing else made
   progress, and near such an account only the dropper did.

## Steps

All figures are simulated: 24 relays, 80 ms, 1% loss, six seeds of 60 s, about 229,000 messages. The relay drops every message unless stated.

| Change | Ring offsets | Failed | Drops | Worst p99, s | Slowest, s |
|---|---|---|---|---|---|
| None (0fa4a26) | 1, 4, 16 | 222 | 21,313 | 61 | failed |
| The variation fixes the first hop too, and a destination keeps it until it fails | 1, 4, 16 | 0; 2 with false reports | 1,626 | 0.5 | 164 |
| The same, ten seeds | 1, 4 | 2 | 3,926 | 0.6 | failed |
| Every varied attempt may be deflected, ten seeds | 1, 4 | 0 | 2,198 | 0.6 | 35 |
| Only from the third variation on, eight seeds (kept) | 1, 4 | 0 | 2,433 | 0.6 | 49 |

The first change is what TCP senders do with the IPv6 flow label after a timeout. Deflection is delayed because most varied attempts are
probes of offline accounts, for which it would only add hops.

A relay that drops half of its messages was at first worse than before: p99 up to 20 s, against 9. Every test of the shortest path
succeeded half of the time, and reset the interval between tests. Keeping that interval gave 7.3 s. The larger cause was receipts for old attempts on the shortest
path, which the recipient had held behind the gap. Ignoring those took p99 from 4.8 to 0.5 s, with offsets 1, 2 and 4.

The new random draws also exposed a bug in the pacing of a backlog. Its timer granted a credit every 4 to 8 s even while answers arrived.

## Result

`go test ./internal/sim -run DroppingRelay -v -dropping-seeds 12`: 227,909 messages for each row.

| The relay | Failed or refused before | Now | Drops before | Now | Worst p99 now, s | Slowest now, s |
|---|---|---|---|---|---|---|
| drops messages | 1,523 | 0 | 29,820 | 2,480 | 0.8 | 49 |
| drops nine in ten | 63 | 0 | 32,821 | 2,091 | 0.8 | 30 |
| drops half | 0 | 0 | 10,689 | 1,548 | 0.9 | 15 |
| drops one in ten | 0 | 0 | 1,356 | 1,143 | 0.9 | 4.5 |
| drops receipts | 0 | 0 | 14,830 | 2,180 | 0.4 | 9.6 |
| drops and replies "queued" | 2,089 | 0 | 30,370 | 2,608 | 1.7 | 47 |
| drops and reports no route | 974 | 0 | 32,430 | 2,351 | 0.5 | 22 |
| drops and reports overload | 1,733 | 0 | 32,197 | 2,430 | 0.9 | 36 |
| drops and reports absence | 1,287 | 0 | 26,592 | 2,268 | 0.5 | 37 |

On 32 real relays, the third check's two scenarios with a 60 s deadline delivered all of 154,879 and 154,931 messages. None and eight
took over 5 s, and none over 15 s. Before, the slowest took 49 s, and 138 failed.

## Not built

| Option | Why not |
|---|---|
| Each relay scores its next hops by the responses that return | Only the origin can authenticate a response. At full size a relay also uses a given peer only every few minutes, too rarely to learn. |
| The origin traces the path and excludes its relays | A trace is not authenticated, and exclusion does nothing for cause 3. |
| Signed acknowledgements of each hop, to name the dropper | A signature for every hop of every message. |

## After the overlay's rewrite

The dropping relay of `TestDroppingRelayIsRoutedAround` is now on few paths: 14 to 49 drops instead of 140 to 200. With shortcuts on, "one in ten"
dropped nothing, and the test failed its own check that the fault had occurred. The relay now always drops its first message; workload, seed and limits are unchanged.

Giving it nine times the accounts of the others instead of three, 28% of the ring, restores 200 to 400 drops. That is a harsher fault than the test had.
Every message was then delivered in all 18 cases, but false queue reports without shortcuts gave a p99 of 2,048 ms against the limit of 2 s, and
the slowest message of any case took 77 s. That variant was not committed then.

It is the test now, without the forced drop. At `5b7d530`, two seeds of all 18 cases had 7 to 262 drops, most of them over 100, and a worst p99 of 672 ms. No change aimed at that, so the gain is probably
from other routes. The slowest message took 40 s, and that tail is not fixed.

## False queue reports

An unrelated change of replication moved the p99 of "queue report" without shortcuts from 1.2 to 2.03 s, above the test's limit. After such a report probes are up to 12.5 s apart,
and the first two took plain paths, which converge on the same relay. They are now deflected at once if the conversation has a backlog. On six seeds the p99 fell from 0.4-3.7 s to 0.4-3.2 s,
and on the test's own to 1.3 s. One other seed exceeds the limit before and after, and the slowest messages did not improve: 38-66 s before, 36-91 s after.
Deflecting every such probe gave 16-52 s, but its extra hops took a saturated machine's recovery from 24.6 to 25.5 s, above that test's limit.
