# One exchange for all the ring entries that two relays share

## Problem

With Zipf placement the overlay failed in three ways. A relay with over 16,384 accounts kept only offset 1, so greedy success was
92.7%. Each account cost a lookup, two link requests and two signature checks, so 174,000 accounts joined in 124 s. And a link that
timed out deleted all its entries at once, after which both ends searched for each again.

The fixes pull against each other: all offsets mean seven times the requests and signatures. So the unit of work had to change from the account to the peer.

"Simulated" is `BenchmarkLifecycle` with the curve arithmetic stubbed out, at 80 ms, one seed, means per relay. "Real" is 201 processes on a shared 32-core
machine that other work kept busy: the largest 201 of 40,000 Zipf relays, the first with 600,000 accounts in 8 nodes on 8 cores, and about 60% of all accounts live.

## Options

| Option | Verdict |
|---|---|
| Larger windows and budgets (`e71c89c`) | Landed first. An earlier experiment had shown 22 to 12 s for 60,000 accounts; the cost is still per account. |
| Peers remember a departed relay's entries, and tell it on its return | Helps no cold start, new base or long outage. Kept only for pauses and partitions, as dormant entries. |
| The large relay sends its whole account list to every peer | 110 KB for each of up to 20,000 peers. Not built. |
| More advertised entries instead of far ones | An earlier experiment reached 97.2% with 200,000. Random entries miss the few ranks next to a popular account. |
| **The smaller relay lists its ranks; the larger replies with its accounts near them** | Needs no memory, and costs the smaller relay's size. |

Far entries lost their slots in the process. They are now a function of the table (`ringSelector`), so an entry from any source can fill a band, and a sweep removes the surplus.
Bands stop halfway to the next hosted account, which covers the rest.

## Results

| Simulated, 100 Zipf relays, 200,000 accounts, 30% on one | `2d12b00` | First version |
|---|---|---|
| Cold start: ring exact after; datagrams | 45.4 s; 51,825 | 16.4 s; 6,785 |
| Lookups; link requests | 7,970; 10,176 | 252; 1,034 |
| Greedy success; hops | 96.7%; 1.90 | 99.8%; 1.71 |
| Epoch with 10% moved: datagrams beyond idle | 37,131 | 956 |

`route-eval` with 400,000 accounts on 8,000 Zipf relays (largest 10%) and tables scaled by a fifth gave 95.2% and 2.44 hops before, and 99.97% and 2.22 after.

| Real | First version | Without signatures in repairs (`370656a`) | In ring order, near accounts first (`7095e2d`) |
|---|---|---|---|
| All ready after | 62 s | 31 s; 22 s | 20 s |
| Restart: ready after | not within 138 s | 49 s; 14.3 s | 10.2 s, of which the join took 7.9 s |
| Pause of 30 s: last waiting message | | 14.8 s; about 7 s | |
| Partition of 30 s: last waiting message | | | within 8.3 s |

The first version ran at 15,000 messages/s and the first figures of the second column too, which alone took 15 cores. The others ran at 2,000 to 3,000. The columns are
therefore not a clean ablation. Greedy success without faults was 99.7%. The second figures of the middle column also limit a bulk relay to two concurrent probes.

## What failed

**The simulator hid the cost of signatures and of absent accounts.** With every account live, nearly all neighbours have adjacent ranks and need no request. With 40% absent, the
failure of the large relay caused 600,000 link requests, each signed (about 60 µs with Go's key cache) and verified. A budget of 500 checks a second looked like 3% of a core,
and was 16 cores for 221 nodes. Bulk relays now send no claims with requests, and [claims are sampled](overlay-claims.md).

**Exchanging whenever it saved datagrams made routes worse.** With 600 even relays, early exchanges filled every band from the few peers that existed: 267 peers instead of 429, 3.23 hops
instead of 3.01, and 99.3% greedy instead of 99.7%. An exchange must now find an entry for each of its datagrams, and fills a band only at the ideal rank, or within two accounts on a bulk relay.
Within one left 4% of the bands empty when a third of the accounts were absent, and 150 real relays then made 3,000 to 6,000 lookups a second for a minute.

**A cap of 125% on advertised entries** let the first peers fill the table, and later ones never got their share: 195 entries instead of 451 and 3.73 hops instead of 3.22 with 1,500 relays. The cap
is now 200%. That network then still had 3.31 hops and 99.4% greedy against 3.22 and 99.7%. I guessed that former nearest entries at random gaps were the cause; replacing them changed nothing.
The sweep thinned each peer's entries from the same phase, so all kept their largest angle. With a random phase it has 3.21 hops and 99.7%.

**Settling without a request is easy to get wrong.** Random fault schedules found three cases in which only one end knew of the other: a restarted relay carried neighbours into an epoch that its peer had
already built, a distrusted peer's list was dropped, and an account with a new key was carried. A slot now settles silently only within an exchange, in a punctual relink, or when a bulk peer returns.

**Accepting any near entry as the backup** left an account unreachable for 13 s in a sparse network, when both its neighbours failed and nobody else had an entry for it. A small relay now asks the nearest entry's relay.

## The collapse on real machines

With 1,000 relays on slower, saturated machines, the large relay came back from a pause with links to a quarter of its peers. The others were redirected to it by neighbours that could reach it. They retried
all their unsettled slots every 250 ms, because one new failure reset the shared back-off, each time with a lookup. Those converged on the large relay at 16,000 a second. Its claim replies then came late, so peers distrusted it and deleted its entries.

`3ef689f` gives each slot and each dial its own back-off, bounds retries and lookups at 32 a second, and signs a claim at once when its request is repeated. In a simulation with half the links cut, lookups
were 44 a second for each relay with the back-off alone, and 1.9 once a probe that finds a known, unreachable contact no longer counts as a success.

## Controllers that were removed

The stall throttle (a second congestion level) and the relink pacer (a token bucket driven by the queueing delay) are gone. A window divided by the queueing delay replaces the first, and a fixed timetable the second. The overload plans of
the simulator pass without them. [The pacer had gained 110 ms](overlay-yielding.md) of the worst window with a 10 s lead, when an epoch cost five times the traffic; that run was not repeated.

## What remains

At 5,000 messages/s the restart took 12.1 s against a target of 10 s, of which 9.7 s were the join. The machine was saturated at that moment, since the 200 peers settle with the returning relay at once. In an earlier run about two thirds
of the join were exchanges, and the rest link requests for the slots with an absent account beside them. Returning contacts within an exchange would remove those requests; it is not built.
