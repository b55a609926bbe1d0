# The storms at the start and the end of a partition

With [4,000 relays](where-the-time-goes.md), cutting off a quarter for 30 s multiplied the datagrams by five, at both ends of the cut. The aim was at most twice the calm rate.
**That is missed: the simulator goes from 3.2 times to 2.3 at the start, and from 2.9 to 2.4 at the end.** The lookups' hops, the largest cause on real machines, fall by about 60%. No frame changes.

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

## What the lookups had hidden

Two tests failed once there were fewer lookups. Both had passed by chance, since a lookup that happens to use a dead link detects it. Neither test was changed.

- [One-way partitions were found late](bugs/network/one-way-partition-is-found-late.md).
- In `TestMassFailureIsDetectedOnLinksWithoutKeepalives`, a relay that had lost no nearest neighbour never started its pings. Over 12 seeds, 10.1% of the dead links looked live after 30 s with the former
  code, where the limit is 10%, and 10.3% with the first five rules. With received pings it is 3.6%, and at most 8.9%.

The limits of `TestPartitionCausesNoStorm` are not the aim. My first guesses failed, and I set them between the figures before and after; its two latency limits hold before too.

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

## What remains

- **The backlog.** The end's 10 s deliver twice the calm number of messages, which alone takes nearly twice the calm datagrams.
- **Senders' probes of the other side.** During the cut, deliveries have 17 times their calm transits, many of them deflected. That is most of what keeps the datagrams at 1.5 times the calm rate.
- **Testing each link.** A live one costs up to four datagrams, and a dead one three or four at each end.
- **Old frames.** At the end, links deliver the pings, lookups and link requests of the cut's first second, which are then answered. A stream cannot withdraw them.
