# Building the ring from a few bootstrap endpoints

Figures are means per relay. "Simulated" is `BenchmarkLifecycle` (real transport and forwarder, virtual time, 80 ms
round trip, one seed, one run). The large simulations were built with the curve arithmetic stubbed out, which changes no
packet. Real-process figures come from a 32-core machine that was running other work, so their counts mean more than their times.

## Problem

Two million accounts on 40,000 relays must sort themselves into one ring, starting together, in about 2 CPU-seconds
each. Every wrong intermediate neighbour costs a handshake, and lookups cannot be routed before a ring exists.

## Options

**A founder admits joiners in a tree.** It guarantees one ring, but somebody must be the founder, and partitions and
whole-network restarts need a self-stabilising protocol anyway. Not built.

**Linearisation with all accounts at once, or in doubling rounds.** Both built; they differ in one condition in
`advanceBuilder`. With rounds, a relay whose anchors have not joined adds 1, 2, 4, ... accounts.

| Simulated, 50 accounts a relay, no follow entries | Exact ring after | Datagrams sent | Links opened | Neighbour changes (100 needed) | Failed lookups |
|---|---|---|---|---|---|
| 500 relays, at once | 5.2 s | 4,892 | 369 | 565 | 0.9 |
| 500 relays, rounds | 17.2 s | 4,501 | 342 | 215 | 0.1 |
| 3,000 relays, at once (earlier code) | 7.4 s | 7,071 | 768 | 612 | 6.5 |
| 3,000 relays, rounds (earlier code) | 18.0 s | 5,737 | 632 | 285 | 0 |

The guess was that rounds would halve the cost. They save 8% at 500 relays and 19% at 3,000, and take three times as
long where CPU is free. They stay because the saving grows with size, a real cold start is bound by CPU, and lookups in
an unsorted ring start to fail. A relay that joins a running network skips them: 0.8 to 1.2 s at 80 ms.

The largest run was 20,000 simulated relays with 2 accounts each: exact after 30 s, 541 datagrams and 60 links per
relay, 4.9 hops, every attempt delivered. 40,000 relays with 50 accounts each have not been run: the 3,000-relay
simulation took 15 minutes and 10 GiB. 2,000 real processes with 50 accounts each were ready after 59 s, of which
launching them took 37 s, with 5,853 datagrams and 0.73 CPU-seconds each (before the changes in
[overlay-traffic](overlay-traffic.md)).

## Large relays

With skewed placement, 2,560 real relays took 51 s to be ready, against 20 s with even placement. In the simulator the small relays
joined after 10 s and those with 3,900 accounts after 21 to 32 s. They needed 13 rounds of 1 to 3 s, and a round takes about as long
whatever its size. So from 32 accounts on, a round now grows by a larger factor. Relays with at most 64 accounts are unaffected.

Seconds until all are ready, and datagrams a relay (`meshlab simulate`, 80 ms, one seed):

| Factor | 2 | 4 | **8** | 16 |
|---|---|---|---|---|
| 2,560 relays, skewed | 31.8 | | 25.3 | |
| 400 relays, skewed | 15.8; 1,307 | 15.0; 1,243 | 14.3; 1,184 | 14.3; 1,165 |
| 15 relays with 1,000 accounts | 20.5; 6,494 | 17.0; 6,398 | 14.8; 6,297 | 15.0; 6,289 |
| 100 relays with 367 accounts, scaled limits | 21.1; 5,611 | | 19.4; 5,364 | |

I expected more wrong neighbours, but neighbour changes rose by under 1%. The real run was not repeated, and the simulator does not explain
19 s of it. One suspect is that a large relay sent 55 MB before all were ready, and received 9 MB: small relays raise their
advertisement quota once they have joined.

Readiness per account was not built. It would change the API's readiness for a few seconds of a cold start of the whole network.

## What the ranks give

Every relay knows the rank of every account. A neighbour at the adjacent rank is therefore certain and is never
probed, so a fully hosted network makes no periodic lookups. The 16th and 64th entries need one lookup at a rank
estimated from the local density, or none if a table entry is near enough.

Offsets up to 64 assume that advertised entries cover the ring. With one or two accounts a relay they do not, so small
relays add offsets 256, 1,024 and so on (`min_ring_entries`): 1,000 relays with one account each route in 2.75 hops.

## Bootstrap relays

They refer visitors to random peers and close the link after 3 s unless a protocol holds it. Routine revisits, which
merge long-separated networks, would grow with the network. Estimating its size is unreliable during a cold start, so
the bootstrap relay hands out visit times 50 ms apart instead.

## Repair and merging

| Simulated: seconds until the ring is exact | Partition, no traffic | Heal after 5 minutes | 30% killed, no traffic | First attempts delivered right after that |
|---|---|---|---|---|
| 500 relays, 50 accounts each | 5.8 | 2.0 | 4.6 | 99.93% |
| 400 relays, skewed | 5.0 | 1.6 | 3.2 | 100% |
| 1,000 relays, 5 accounts each, 90% hosted nowhere | 5.0 | 6.4 | 18.8 | 100% |
| 1,000 relays, 1 account each | 10.6 | 1.2 | 16.4 | 100% |

The second and fourth rows predate the reductions in [overlay-traffic](overlay-traffic.md).

Keepalives every 20 s are all that the idle budget allows. Each suspicion therefore pings eight more ring peers: a
branching process that dies out after one failure and covers every peer after many. Relays with few links still wait
for a keepalive, which is the tail in the last two rows. With traffic, on 150 real processes at 80 ms with 30% paused,
per-second p99 went from 290 ms to 1,130 ms and was back under 370 ms in the fourth second.

## Wrong guesses

- A restarted relay rejoined in a second, yet 0.06% to 0.2% of first attempts still failed. Peers without keepalives
  held its former session, and the forwarder failed the requests on it. It now reroutes them.
- An exact ring was expected to deliver every first attempt. With only nearest entries 0.3% to 1% of greedy attempts
  are blocked by their own path; attempts that start in recovery mode never were.
- A different address digest does not lead to a ban: it does not show which side is wrong, and the ban would cut a
  relay with a damaged table off from its replicas.
