# One budget for the probes of a shard

## Problem

A group on three real machines of 8 cores (600,000 accounts, 12 shards, peak load, 235b8744) lost one machine. The two others were
saturated, and stayed so for 90 s after the load had ended. Deliveries fell from 72,000 to between 6,000 and 15,000 a second, while probes stayed at
105,000 a second. Each took about three hops, and read its body again. The rings' lookups waited behind them.

The backoff bounds the probes of one destination, and its interval ends at 25 s, so their sum grows with the number of destinations.
The relay's window does not bound that sum either: a report of failure frees the window at once, and even grows it unless the shard's own links are congested.

## Rule

A due probe needs a permit. Permits come at 500 a second, and from answers: two from one that ends an outage, and a half from any other.

- 500 a second is what 60,000 absent destinations need at their longest interval of 2 minutes. A typical relay never exhausts the burst of 2,000.
- If a share p of the probes is answered, their rate is 500/(1 - 2p) a second, and above a half it grows in every round trip. So the end of a
  partition is not slowed, and a saturated network settles where about half are answered.
- The budget has its own queue. Pausing all scheduled requests would have stopped the backlogs of reachable destinations too.

The cost: while nothing answers, 50,000 destinations are each probed every 100 s instead of every 25 s. One that returns without a hint waits that long.

## Measurements

`TestProbesOfAllDestinationsAreBoundedByAnswers` has 50,000 destinations whose probes fail after 10 ms. They get 29,000 to 33,000 probes in a minute, and all
have been probed within 100 round trips once answers come. The simulated recoveries from saturation took exactly as long with the budget as without it,
so they are too small to exhaust it.
