# Relinking for a new epoch, and holding thirty

Methods are as in [overlay-joining](overlay-joining.md).

## Problem

Every address may change with every epoch. Joining again would cost a cold start each time, and thirty full tables
would cost 45 MiB and 15,000 links.

## Building the next ring

A relay knows which accounts come next in rank in the new epoch, so it looks them up one by one in the current ring.
Other entries are copied locally, by account ID, when a peer announces the epoch; nothing is advertised again.

| Simulated, all angles shuffled | Exact ring after | Neighbour changes (needed) | Datagrams sent | Cold start's |
|---|---|---|---|---|
| 500 relays, 50 accounts each | 1.2 s | 100 (100) | 2,060 | 3,143 |
| 1,000 relays, 5 accounts each, 90% hosted nowhere | 18.6 s | 10 (10) | 1,515 | 724 |
| 20 relays, two with 200,000 accounts, 10 ms round trip | 47 s | 50,000 (50,000) | 166,794 | 173,918 |

No intermediate neighbour is linked. The sparse row is a loss: ten lookups per neighbour cost twice a cold start. The
scan stays there because it does not depend on other relays having the epoch, and its total is one lookup per account
and side whatever the density. Below a density of 1/32 it gives way to lookups in the new ring.

## Pacing

At first relinking ran as fast as the task window allowed, and relays that share a machine all do it in the same
second. It is now spread over half of the time until activation. On 150 real processes at 80 ms with a 20 s lead,
per-second p99 stayed between 286 and 327 ms while relinking, against 286 to 307 ms before, and reached 462 ms at
activation. An unpaced run had seconds with 1 to 2.7 s, but at twice the message rate and with other load on the
machine, so it does not isolate this change.

## Reduced epochs

Keeping only ring entries was the plan. At full size a route would then crawl up to thousands of ranks in steps of 64.
Entries (16 bytes) are far cheaper than links (kilobytes), so a reduced epoch drops its far links and keeps 4,096
advertised entries instead. Hop counts in a reduced epoch at full size are estimated at about 20, not measured.

`BenchmarkFullTable` (2,300 peers, 41,400 entries) takes 1.5 MiB for one epoch. Thirty took 10.4 MiB with an equal
share per peer, and 7.1 MiB with at least 16 entries per peer and the per-peer map rebuilt after trimming. That
change also fixed a bug: trimming against the total limit emptied the first peers before the shares applied to the rest.
