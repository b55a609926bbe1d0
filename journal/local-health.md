# A saturated relay takes its peers for dead

## Problem

In [run 21](scale-runs.md) two of 250 machines stayed saturated for three minutes after the 200 hubs' relays went silent.

**Wrong guess:** that they held the hot account's ring neighbours. Each machine's counters for every 10 s refuted it. That neighbour was on another machine, which
kept 1.5 cores idle ([crowded-targets.md](crowded-targets.md)). The two were merely the slowest, with 2.3 idle cores before the fault. Two more machines had a high p99 and never saturated.

| For each machine and second | Before | A typical machine, first 10 s | Machine 21, first 10 s | The next 10 s |
|---|---|---|---|---|
| Datagrams sent | 9,200 | 16,200 | 57,500 | 52,000 |
| Link probes | 35 | 800 | 34,700 | 31,200 |
| Silences | 6 | 180 | 11,200 | 5,300 |
| Lookups and link requests | 100 | 410 | 10,200 | 7,600 |
| Detours | 3 | 60 | 14,100 | 37,300 |

- **The trigger** was on every machine. Each silent peer had twelve others pinged, and hubs are among every relay's most used peers.
- **The loop:** on a saturated machine those pings went unanswered too, and each had 24 more pinged, its ring entries replaced and its requests detoured up to 14 times.
- **The congestion signal should have stopped all of that,** but it was made of acknowledgements alone. Machine 21 opened no link for 50 s, and the `unknown` hints for its datagrams came
  35 s late, so its outgoing queue was presumably that long. Without acknowledgements the level stayed 0. A relay whose timers were 2 s late also discarded its samples.

## Reproduction

`TestSaturatedMachineRecovers` gives one simulated machine a fault for 10 s: other work that takes 80% of it, a capacity of half its load with a short queue, a stall, or relays that run for
5 ms every few seconds. With 300 relays and a capacity of 1.5 times the steady load afterwards, `e434dfb` had failed messages in all four cases, and in two had not recovered after 15 minutes.
The test now uses 2.5 times. Real machines carried over 4 times their steady datagrams, because a busy relay batches.

A first model of the delay lowered the capacity. The simulator fixes a datagram's service time on arrival, so the fault outlasted its end by 40 s.

## Options

| Option | Decision |
|---|---|
| Count timeouts as congestion | Not built. A relay on the smaller side of a partition would stop repairing its ring. |
| A budget of detours, earned by responses | Not built. Detours follow from silences, and so does everything else. |
| A flag in every packet that says "I am congested" | Not built. Most links are so rarely used that their first timeout precedes the flag. |
| Peers keep a silent link for 60 s | Not built. It would save the relinking after a stall, but delays every report of absence. |
| **A timeout blames the peer only if another has acknowledged a later packet. Otherwise probes have a budget.** | Chosen. It is RACK's rule across links, and Lifeguard's idea of local health without its score. |

An isolated relay cannot be told from a stalled one, so it now counts as congested. `TestPartitionIsNotCongestion` expected the opposite. It now leaves the relay one peer, and also requires that all
63 others are found silent in 500 ms. A second test covers the isolated relay.

Deferred probes at first made the acknowledgements after a stall look like loss, which held the level at 2 for over 5 s. They no longer count.

## What each change gains

Simulated, 120 relays of which 8 share the machine, one seed. Each cell has the machine's datagrams during the fault over its steady rate, and the seconds from its end to the last message over 1 s.

| Change, cumulative | Delay | Loss | Stall | Starvation |
|---|---|---|---|---|
| None | 2.0; over 40 | 2.7; over 40 | 3.0; over 40 | 1.1; 2.0 |
| The probe budget, the stall signal, samples while starved, and 2 pings instead of 12 | 2.0; over 40 | 2.0; over 40 | 0.5; over 40 | 1.1; 0.2 |
| A peer that has come back from silence is suspected after 3 s, and a queued request is repeated less often | 2.0; 32 | 2.0; 31 | 0.5; over 40 | not run |

After the first change, the load that remained came from healthy peers: 4 copies of each message, and up to 90 lookups a second from their repairs. The interval for a queued request was first 25 s.
Two of 125 random scenarios then missed the 30 s for recovery, so it is 12.5 s, and a request that was refused keeps the shorter one.

After a stall of 10 s every peer has closed its link, and the relay must link again with what capacity is spare. With 72 relays that took 37 s.

Real processes on a shared machine, one run each: 300 relays at 80 ms, of which 50 share one core, which 30 busy loops take for 10 s. Two hubs are paused for 20 s.

| Version | p99 over 1 s after the loops have ended | Refused | Datagrams | Detours | Recruited replicas |
|---|---|---|---|---|---|
| `e434dfb` | for 12 s | 316 | 1,680,000 | 46,347 | 78 |
| `5b7d530` | for 4 s | 73 | 1,250,000 | 8,722 | 7 |

Without the loops' effect, both versions send about 800,000. Six busy loops were too few: the scheduler favours a process that has slept.
