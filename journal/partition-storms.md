# The storms at the start and the end of a partition

With [4,000 relays](where-the-time-goes.md), cutting off a quarter for 30 s multiplied the datagrams by five, at both ends of the cut. The aim was at most twice the calm rate.
**That is missed: the simulator goes from 3.2 times to 2.3 at the start, and from 2.9 to 2.5 at the end.** The lookups' hops, the largest cause on real machines, fall by about 60%. No frame changes.

The rules were withdrawn in b79c0a65, because [a test of saturation](#a-test-of-saturation-that-fails-by-chance) failed with them, and are back now that its cause is fixed. [Run 38](scale-runs.md) had them.
`TestPingsThatPayForPingsDieOut` shows that received pings add at most half to those of the failures.

## Reproduction

`TestPartitionCausesNoStorm` scales down the full workload: Zipf placement, 50 accounts and 3.75 sends a second for each relay, four sites, and a tenth of the accounts hosted nowhere.
`-partition-relays` sets its size. The simulator charges no CPU time, and has no groups or shards here. Its calm rate is 34 datagrams a second for each relay, against 26 on real machines,
and its routes are shorter, so lookups weigh less. Nothing here was measured on real processes.

A private build counted the causes, with 400 relays and before [credit](flow-control.md):

| Each second | Calm | First 10 s | Third 10 s | 10 s after the end |
|---|---|---|---|---|
| Datagrams | 13,700 | 43,800 | 21,900 | 39,300 |
| Probes of links | 0 | 10,000 | 2,800 | 2,400 |
| Pings | 0 | 3,200 | 50 | 170 |
| Lookups for far entries | 0 | 880 | 80 | 180 |
| Lookups for a second ring | 55 | 630 | 20 | 1,080 |
| Lookups for nearest entries and dead ends | 0 | 170 | 60 | 14 |
| Transits of lookups | 170 | 3,100 | 410 | 4,600 |
| Link requests for nearest entries | 0 | 2,200 | 0 | 540 |
| Transits of deliveries | 130 | 1,400 | 2,200 | 780 |

A hop of a lookup, or a link request, takes about three datagrams. Of the start's link requests, a quarter went to the other side and almost half were redirected, mostly to a relay there.

## The rules

| Rule | Reason |
|---|---|
| **Sample.** Of many silent links, only eight are probed, and the first answer has the others probed. | They return together. Each link still sends two probes, so that loss does not put it among them. |
| **Far.** While over eight peers are suspected, their far entries are kept until the link ends. | The replacements are useless 30 s later. Bulk relays already did this. |
| **Budget.** Probes through returned peers and new anchors share the budget of those through new neighbours. | Each returned peer caused two lookups of five hops. One success pays for eight more anyway. |
| **Order.** Repairs wait, at most 2 s, for the pings of a mass failure. | Both ends then know which candidates are live. |
| **Nearer.** A neighbour that stands in for a lost one causes no probe. | Only a nearer one suggests a second ring. |
| **Pings.** They include peers that were just heard, and every third received ping pays for one. | This costs datagrams. See [below](#what-the-lookups-had-hidden). |

## What each gains alone

200 relays, with credit. Each cell has seeds 1, 2 and 3, or their mean. Rates are for each second of the 10 s.

| Rules | Start, times calm | End, times calm | Start: probes of links | Link requests | Hops of lookups | End: hops of lookups | Backlog's p99, s |
|---|---|---|---|---|---|---|---|
| None | 3.15, 3.17, 3.23 | 2.88, 2.92, 2.96 | 4,350 | 1,680 | 2,610 | 3,060 | 0.89, 0.91, 1.08 |
| Sample | 2.87, 2.89, 2.94 | 2.85, 2.81, 2.88 | 2,470 | 1,680 | 2,610 | 2,970 | 0.90, 0.90, 1.11 |
| Far | 2.74, 2.75, 2.81 | 2.76, 2.77, 2.80 | 4,270 | 1,360 | 1,550 | 2,320 | 0.91, 0.90, 1.03 |
| Budget | 3.10, 3.09, 3.14 | 2.51, 2.65, 2.57 | 4,320 | 1,680 | 2,200 | 1,390 | 0.99, 1.13, 1.10 |
| Order | 2.99, 3.01, 3.04 | 2.83, 2.88, 2.92 | 4,340 | 1,200 | 2,620 | 2,990 | 0.89, 0.94, 1.03 |
| Nearer | 3.06, 3.10, 3.16 | 2.86, 2.92, 2.96 | 4,350 | 1,660 | 2,220 | 3,030 | 0.89, 0.89, 1.02 |
| Pings | 3.29, 3.31, 3.35 | 2.90, 2.98, 2.99 | 4,320 | 1,730 | 2,630 | 3,110 | 0.87, 0.90, 1.02 |
| **All** | **2.31, 2.30, 2.36** | **2.43, 2.45, 2.50** | 2,440 | 840 | 950 | 1,220 | 1.10, 1.07, 1.08 |

| Before; with all rules | 200 relays | 1,000 relays, one seed | 200 relays on 8 machines that saturate |
|---|---|---|---|
| Start, times calm | 3.2; 2.3 | 3.3; 2.5 | 2.9; 2.3 |
| End, times calm | 2.9; 2.5 | 3.1; 2.6 | 3.3; 3.2 |
| The start's worst second, 1,000 datagrams | 62; 38 | 257; 215 | at the capacity |
| The end's | 107; 89 | 606; 515 | at the capacity |
| Hops of lookups at the start | 2,610; 950 | 10,500; 4,200 | 2,610; 960 |
| At the end | 3,060; 1,220 | 13,600; 3,800 | 1,590; 1,000 |
| Messages within a side that take over 300 ms, in the first 10 s | 2, 10, 4; 3, 8, 6 | 65; 64 | 56, 106, 79; 41, 62, 34 |
| Any that do so in the 10 s after the end | 35, 40, 59; 48, 73, 63 | 130; 187 | 2,600; 2,490 |
| Backlog's p99, s | 0.96; 1.08 | 0.83; 0.88 | 9.3, 10.0, 9.7; 9.6, 10.1, 9.2 |

**The backlog arrives no sooner, and without saturation 0.1 s later.** The machines of the last column each have five times the mean calm load as their capacity. There the backlog's own datagrams dominate.

With 1,000 relays, three relays of the smaller side could not save during the cut, with and without the rules, because too few of their witnesses were on their side. Their messages are among those counted.

## What the lookups had hidden

Two tests failed once there were fewer lookups. Both had passed by chance, since a lookup that happens to use a dead link detects it. Neither test was changed.

- [One-way partitions were found late](bugs/network/one-way-partition-is-found-late.md).
- In `TestMassFailureIsDetectedOnLinksWithoutKeepalives`, a relay that had lost no nearest neighbour never started its pings. Over 12 seeds, 10.1% of the dead links looked live after 30 s with the former
  code, where the limit is 10%, and 10.3% with the first five rules. With received pings it is 3.6%, and at most 8.9%.

The limits of `TestPartitionCausesNoStorm` are not the aim. My first guesses failed, and I set them between the figures before and after; its two latency limits hold before too.

## A test of saturation that fails by chance

`TestSaturatedMachineWithLittleSpareCapacityRecovers/loss` counts the time until the last send that takes over 1 s, and allows 25 s. Over seeds 1 to 7:

| | Seconds |
|---|---|
| Before | 18.3, 14.7, 23.0, 18.8, **35.8**, **47.9**, 14.2 |
| With the rules | **56.7**, 21.5, **53.1**, 13.5, 15.7, 25.0, **26.4** |

With seed 1, which the test uses, the mesh recovers, and one send 57 s later takes 1.008 s. The machine goes on dropping datagrams after its recovery, 306 of 315 in the first 100 ms of a second:
slow timers end on whole seconds, and all simulated relays share one clock. Keepalives without that rounding did not remove the bursts. [A phase for each relay](bugs/network/relays-share-a-timer-phase.md) did.

## Tried and dropped

With 300 relays and one seed:

| Option | Result |
|---|---|
| A revived link's probe carries its segment, and an acknowledgement causes no further probe | A quarter fewer probes at the end, and no fewer datagrams. |
| No ping to a peer that was heard since the failure | No gain, and it hides one-way failures. |
| Far entries wait for any silent peer | The first form of the rule. A few failures cost few lookups, and should not lengthen routes for 30 s. |
| They also wait after the link has ended, for 2 minutes | With a cut of 33 s, which ends the links of small relays, the end takes 28,800 datagrams a second instead of 31,100, and 35,500 before. But after a lasting failure the tables stay thin five times as long. |
| Repairing a slot only when a message needs it | Not built. Over a third of the messages are for the other side, so their dead ends would ask for many of the repairs anyway, and later. |
| Lookups avoid saturated shards | Not built: this simulation has none. |

## The end of a cut on saturated hosts

[Run 38's backlog](where-the-time-goes.md#the-cuts-backlog) needed 4.4, 7.9 and 9.1 s for half, 90% and 99%. The test's plan with 160 relays comes close if each relay can carry six times its calm datagrams, at least six times the mean, behind a queue of 300 ms.
A private build then tried one change at a time. **None was kept, and the 8 s remain.**

| Change; seed 1 | Half; 90%; 99%, s | Datagrams in the 10 s, thousands | Duplicates |
|---|---|---|---|
| None, with unlimited capacity | 0.6; 0.8; 1.0 | 130 | 1,250 |
| None | 3.5; 5.7; 8.5 | 169 | 2,290 |
| P: probes for a second ring wait until 8 s after the return of many peers | 3.4; 5.2; 8.5 | 162 | 2,290 |
| R: repairs wait for 6 s likewise | 3.1; 5.0; 8.6 | 168 | 2,180 |
| P and R | 3.1; 4.8; 8.6 | 159 | 2,160 |
| P, R, and no return hints | 2.9; 4.6; 8.1 | 153 | 1,880 |
| P, R, and one revived link does not have the others probed | 3.1; 4.7; 8.2 | 155 | 2,160 |
| No epoch exchange after a silence | 3.6; 5.4; 8.3 | 167 | 2,250 |
| A returned home keeps its window | 3.6; 5.4; 8.2 | 169 | 2,300 |
| Only one destination of a returned home is probed | 3.6; 5.6; 8.6 | 168 | 2,320 |
| All of these | 2.8; 4.3; 7.3 | 148 | 1,750 |
| The links' probes are paced at 80 a second; at 27 | 3.7; 5.9; 8.5, and 3.7; 5.8; 8.8 | 172, 174 | 2,360, 2,390 |

- **No one overhead dominates.** Removing all of them, some of which the promises need, gains a quarter. The backlog is ten seconds of calm traffic, and a quarter of the relays has one end of each message.
- P and R gain 15%, 16% and 8% at the 90th percentile with three seeds. They need another timer, delay the repair of any real failure in those 6 s, and raise the unsaturated 99% from 1.0 to 1.3 s.
- **The retransmissions are mostly no waste.** With unlimited capacity 28% of the first second's attempts are counted as such, since each destination's first message was tried during the cut. The duplicates there are about as many as the requests that had waited on the silent links.
- **The senders' probes during the cut** are 17 times the calm transits because shortcuts leave almost none. Without any audit or deflected pair they fall by 13%, and all datagrams by 3%. Spacing the probes of one home gains 4%. Neither changes the end.

## What remains

- **The backlog.** The end's 10 s deliver twice the calm number of messages, which alone takes nearly twice the calm datagrams.
- **Senders' probes of the other side.** During the cut, deliveries have 17 times their calm transits, many of them deflected. That is most of what keeps the datagrams at 1.5 times the calm rate.
- **Testing each link.** A live one costs up to four datagrams, and a dead one three or four at each end.
- **Old frames.** At the end, links deliver the pings, lookups and link requests of the cut's first second, which are then answered. A stream cannot withdraw them.
