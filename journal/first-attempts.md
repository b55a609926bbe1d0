# Attempts blocked by their own path, and false reports of absence

## Greedy hops must advance in angle

A cluster of 32 relays delivered only 99.73% of first attempts with no fault, and every retry followed a `no_route`. The same limits
failed in `route-eval`, whose ring is exact, so the cause was the rule and not the overlay's repair.

A relay hosts an account a few ranks from the target. A hub that is farther in angle is hyperbolically closer, so the greedy hop
goes there. Recovery mode then walks back along the ring and needs the first relay, which is already in the path.

Now a greedy hop must also be nearer in angle than every hosted account. The smallest hosted gap then falls at every hop of both
modes, so no visited relay hosts the ring neighbour that the attempt needs. More ring entries would only have made the failure
rarer, at the cost of links, and were not tried.

| Measure | Before | After |
|---|---|---|
| Real processes, `Hubs` scenario, first attempts in each window | 99.77% to 99.98% | 99.97% to 100% (1 retry in 41,007; one run) |
| `simulate`, 32 relays, retries of 45,000 messages | 40 | 0 |
| `route-eval`, the same limits, failures of 400,000 pairs | 54 | 0 |
| The same: `greedy_success`, mean hops | 93.9%, 2.661 | 93.0%, 2.661 |
| Default graph, 40,000 relays, 20,000 pairs | 99.985%, 2.873 | 99.985%, 2.874 |
| `preferential`, 40,000 relays | 99.29%, 3.612 | 99.33%, 3.617 |
| Nostr, 3,670 relays | 99.72%, 2.219 | 99.71%, 2.219 |
| Nostr, 18,353 relays | 98.71%, 3.650 | 98.72%, 3.672 |
| Slashdot, 1,643 relays | 99.94%, 1.860 | 99.95%, 1.860 |
| Default graph, hubs and 30% of relays crashed, no repair: failures of 10,000 | 46 | 55 |

The last row is a cost: on a broken ring, a step away in angle sometimes found another route. That step could be kept as a last
resort, but it would also carry a request for an offline account past the ring neighbour that must report its absence. It was not built.

## False reports of absence

One `target_absent` slowed the probes at once, and a varied retry avoided the reporting relay only by chance, with every fourth
attempt not varied at all. Two changes, measured only together:

- Attempts 2 and 3, 4 and 5, and so on, pass over complementary halves of the relays. One of each pair avoids any given relay
  wherever another entry makes progress.
- The first three probes ignore reports of absence. In the unit model an offline recipient costs at most 8 attempts in 4 minutes.

With a test peer that hosts 10% of the accounts and answers every message with `target_absent` (real processes, 32 relays, three
runs each), the slowest message took 9.8, 21.2 and 18.0 s before, and 1.7, 0.9 and 7.8 s after. In the whole scenario, after
13 other misbehaviours, it took 15.4 s.

Requiring reports from two relays was rejected: failures are not authenticated, and a truly absent account has one nearest neighbour.

Open: a passed-over relay is still used where nothing else makes progress, so both pairs can fail. And if a true report's watch is
lost, only the slow probe or a new message finds the recipient's return, up to 2 minutes later.
