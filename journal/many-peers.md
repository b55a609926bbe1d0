# One relay with 36,000 peers, on one machine

**Problem.** In a full network with Zipf placement the largest relay links to nearly all others. It had run with 1,000 peers, and a failure at full size costs 250 machines.
`meshlab zipf` runs it as a real process, with two small relays beside it. The other relays are the product's nodes inside `meshlab`, and reach it through real sockets.

## Making 36,000 peers affordable

| Attempt | Result |
|---|---|
| A socket for each peer, as `meshlab footprint` had | The machine allows 20,000 descriptors. Peers now have a loopback address each, on 16 sockets, and reach each other without the kernel. |
| Random placement, with only nearest entries at the peers | 900 KB and 70 ms of CPU for each: 32 GB and 42 CPU-minutes. 9,000 peers started, and **collapsed when the large relay was restarted**. That process then grew to 76 GB and ignored SIGTERM, because it closed its peers one by one while the rest repaired their rings. |
| Each gap between the large relay's accounts on one peer | 530 KB and 48 ms. Backups and witnesses still made 30 links a peer. |
| **Four accounts of the large relay between two gaps, and logs on only 4,000 peers** | 350 KB resident and 14 ms. All 36,000 link in 62 to 76 s on 8 cores. |
| That, through an epoch with a lead of 15 s; a restart; a group's takeover | Each collapsed: not done after one to two minutes, while the large relay was mostly idle. The peers shared 7 cores, took their own queue for each other's failure, and repaired around it. |
| **The peers' clock stops while they wait for processors** | The restart ends. |

So the default is a star. It has the large relay's links, channels and entries, but its peers have few routes, so it says nothing about greedy success. Much of their gossip goes to the large relay,
which raises its idle traffic. There is no delay, NAT or churn, and a time is an upper bound that includes the peers' work. `--full-mesh` is the real shape, at 2 MB a peer.

## What did not fit

| Defect | Found by | Change | Its own gain |
|---|---|---|---|
| A group's machine that led no shard had a small relay's limit of 16,384 links, so over half of a takeover would have needed handshakes. | Reading | Its limits follow the list of peers. | Each of three machines held 35,900 links. |
| While a replica or witness was missing, every new link caused a scan of all peers, with ten comparisons for each. | 17% of a restarting relay with 8,700 peers | A choice examines 256 peers from a random one on. | Gone from the profile of a restart with 36,000 |
| Whenever a peer came or went, each shard renewed all its keepalives 20 s later. | 15% of the idle relay in a profile that met such a pass, on both threads | An unchanged interval is left alone. | Not measured alone |
| A follower renewed all its holds for each changed list, every 8 s with churn. | Reading | Only the difference | Not measured |
| A shard's announcement, and the pings after a pause, left for all links in one step. That takes about 0.2 s, in which the socket is not read, and it holds under a third of the answers. | Calculation; the star's peers answer too slowly to show it | 512 links every 8 ms | Not measured |
| After a takeover about 2,000 links had lost a datagram. Their probes left at 150 a second, and each answer to one kept the relay congested, for 9 s. Deferred probes are retried together, so the burst of 16 was the limit. | Counters, read every second | The budget grows with the links beyond 2,048. | The ring after 10.6 s instead of 17.5 and 18.4. One run, in which the socket dropped nothing; it had dropped 4,445 datagrams in one of the others, and none in the other. |
| A pass over the far entries took an estimated 20 to 60 µs an account, not 10, and ran in the previous epoch too. | Profiles of the 1,000 largest relays | A quarter as often, and an eighth of that in a superseded epoch | See below |

The last was simulated once (`go test ./internal/overlay -run '^$' -bench Schedule -relays 400 -accounts 100000 -placement real -departure-share 0.001 -limits '{"advertised_entries":2000}' -stages offline,churn,churn,churn,epoch,churn`), both versions side by side.
Over the six stages a bulk relay's overlay took 5.5, 8.1, 8.9, 5.2, 7.2 and 3.9 ms a second before, and 4.3, 5.8, 7.3, 3.8, 6.0 and 3.3 after. That includes the keepalives' change, but only relays above 2,500 accounts gain.
Greedy success differed by at most 0.2 points where it was above 99%, and was 0.3 and 0.7 points better in the two other stages.

**Wrong guess: the limit of 4,000 inbound handshakes a second.** It does not bind. A restarting relay dials its peers itself, at four times that rate, and 5 to 40 initiations met the limit.
In a cold start the peers need longer than its 9 s to find the relay. It stays, because anyone can spend it.

The link thread is the next limit. A restart took it 4.6 CPU-seconds, 140 µs a peer, with no function above 14%: that is the expansion of AES keys, of which 4,096 are cached.

## Runs

About 198,000 accounts and 36,002 links. Only the first two and the fifth had cores of their own; the others shared 20 at a load average of 50 to 100, so their durations do not compare.
No two versions ran alternately. In the second and third, two of the four shards had nearly all peers, because the benchmark dealt its accounts in ring order.

| Version | All peers join: s; CPU-s | Idle, % of a core | Messages a second; µs each | After the kill: s; CPU-s | Highest private memory, MiB |
|---|---|---|---|---|---|
| e78fea87, five shards | 64; 57 | 20 | 4,000; 248 | (its epoch collapsed first) | 955 |
| e78fea87 | 62; 49 | 15 | 4,000; 229 | The peers collapsed. | 892 |
| With the first fixes and the stopping clock | 68; 55 | 21 | 4,000; 363 | 10.5; 28 | 883 |
| 64ab277d | 101; 67 | 15 | 6,000; 203 | 22.9; 33 | 1,041 |
| A group, all three machines together, before the probe budget's change | 58; 106 | 37 | 4,000; 897 | 17.5; 19 | 1,048 each |
| The same | 47; 100 | 26 | 4,000; 696 | 18.4; 22 | 1,077 each |
| With that change | 127; 127 | 46 | 4,000; 609 | 10.6; 14 | 1,039 each |

So nothing shows that the fixes lowered the idle time, which is mostly datagrams: 700 to 5,600 a second, depending on how far the peers have got with their advertisements.

**A restart misses 5 s at this size**, and it is unknown by how much on an idle machine. The link thread was busy for 71% of both, waits for a core included. The logs were ready only after 3 to 7 s, behind the dials.
The socket dropped 8,000 and 12,000 datagrams meanwhile, and 11,000 more in the seconds after one, although its buffer had 4 MiB. Next, dial the former peers no faster than the link thread reads their answers.
A takeover needs no handshake, but its exchanges with 17,000 peers a shard took 9 s, in which the peers used 6 cores. A follower dials 640 peers a second, so its links are warm only a minute after its start.

## A small relay's idle time

At a load average near 60, `meshlab footprint` gave 0.76% of a core for the code that had had 1.3% on a saturated machine. It woke 48 times a second, at 185 µs each.
**Most of that is the benchmark's doing.** A relay gossips with one random peer every 15 s, and these peers have about ten links, so the relay answered 14 exchanges a second, of three datagrams each.
Answering unreliably would have cut that figure by a quarter and a real relay's by nothing, so it was not built.

`meshlab zipf --full-mesh --peers 1000 --accounts 50000 --largest-share 0.1` has real neighbours. Over two minutes, at a load average near 100, once:

| Accounts | Links | Of one core | Wake-ups a second | Datagrams sent a second | Private MiB |
|---|---|---|---|---|---|
| 4, the median | 74 | 0.09% | 4.3 | 2.0 | 8.6 |
| 50, the mean | 254 | 0.23% | 8.8 | 3.7 | 10.9 |

So 39,000 such relays idle on about 45 cores, which is 300 µs for each of 150,000 messages a second. Nine tenths of the smaller one's datagrams are keepalives and their answers, for its replicas, witnesses and neighbours.
Its time is 25% sleeping and waking, 17% socket calls, 14% the state machines' polling, and 8% the check of the volatile marks with the monitor thread that it wakes. No part was cut: the last two could give a sixth together.

A profile of 32 quiet relays at 4 messages a second each was as flat as [before](quiet-disk-calls.md#why-not-06), with 10 datagrams and 5 syncs a message. **Nothing was tried there, and 0.6 remains missed.**

## A cold start in the simulator

`meshlab simulate --product-limits --warmup 5s`, with 50 accounts a relay in Zipf placement, one seed. Nothing grows faster than the network but the links, slightly, and the simulator itself, which ran near its memory limit.

| Relays | 1,000 | 2,000 | 4,000 |
|---|---|---|---|
| All ready after, s | 12.3 | 13.3 | 13.5 |
| Datagrams a relay | 1,581 | 1,684 | 1,677 |
| Lookups; link requests a relay | 102; 118 | 106; 120 | 106; 119 |
| Links a relay; of the largest | 131; 999 | 142; 1,999 | 148; 3,999 |
| The simulator's CPU, s; memory, GB | 95; 3.0 | 203; 6.1 | 497; 11 |
