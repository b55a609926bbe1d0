# A group's failover at peak

**Problem.** With 600,000 accounts at peak, the messages after a failover took 25 to 39 s on a machine that was a third busy, and two runs had
[ended too early](groups.md#at-peak) to exclude a loss. All figures are of real processes, unless they say otherwise.

## Was anything lost?

The same workload with the full drain, on 32 cores of which the host withheld up to 21. Each has 1,876,565 sends, and one machine leads all shards.

| Build | Withheld, CPU-s | Refused | Lost, failed, repeated, reordered | p99, s | Last delivery, s |
|---|---|---|---|---|---|
| f64e8537 | 1,500; 2,681; 241 | 34,703; 0; 0 | 0 | over 82; 157; 36 | 108; 184; 69 |
| With the larger read-ahead and cache | 855; 238; 228 | 1,054; 0; 0 | 0 | 39; 11; 11 | 71; 45; 53 |

## Causes, in the order in which they showed

The profiles are of a proportional load on 12 cores: 225,000 accounts in 3 shards, 24 relays, `--accounts 750000 --relays 15000 --keep-largest 24 --phase 56000:24s`.

1. **Subscriptions.** The p99 fell by exactly 1 s for each second, so all late messages arrived at one moment: when the reader had subscribed its last
   account, at 22,000 a second. A round of commands held at most seven reads, and waited about 100 ms behind the queued sends. An earlier attempt
   with more read-ahead had gained nothing, at a quarter of this load.
2. **Old events.** The group's cache held 0.8 s of the log. Each older event cost `mmap`, `mincore`, `munmap`, a read and a decryption: 20% of the leader's CPU time.
3. **The ring.** Until the exchanges had ended, first attempts failed as absent and the destinations backed off. The rebuild is 0.8 s of CPU time a shard, but took 15 s
   on the full load, and its failures added to that load.

The cold pair keys, my first guess, cost 1.5 CPU-seconds on the workers and held no mutex. I did not warm them.

| Cumulative change; one run each | Worst p99 of a second, s | Slowest, s |
|---|---|---|
| f64e8537 | 10.2 | 15.7 |
| A read-ahead that grows with the subscriptions, to 1 MiB a shard; a cache of 16 MiB | 4.6 | 16.0 |
| [Leaders on different machines](group-scale-out.md), so one shard of three moves; commands share each step with sends; provisional routes | 1.9 | 4.1 |
| The same, but the followers get their accounts only from the log, as outside a test network | 2.0 | 4.0 |

I did not measure the changes of the third row one by one. In the overlay's test, with every rebuild frozen just after the hellos, provisional routes deliver all 2,000 first attempts.

## Routes during the rebuild

| Option | Assessment |
|---|---|
| Replicate the table, and let both ends resume as after a pause | No rebuild at all, but it needs equal digests of the accounts, which every sign-up changes. A copy older than the crash can also lack an agreement that the peer has. |
| Replicate only the shortcuts | A fifth of the messages start a conversation, so the 99% would still wait for the ring. |
| Load the copy as dormant entries | One mechanism for both ends, but every search of the rebuild would have to skip them. |
| **Forward with the former entries, and rebuild as before** | Chosen. Only the forwarder sees them, so the ring's argument is unchanged. A snapshot is 5 bytes an entry, sent at most every 8 s. |

Two corrections followed. The new leader served while it still published its members, and failed 3,000 requests; it now publishes them in one step, and under 100 fail.
And messages that waited for a second timeout, one in fifty before, are gone: none of 480 in the mesh test, and the slowest of 40,000 takes 1.3 s in the simulator.

## The full load

At de691c13 on 32 cores, with a cut-off at 8 s, a kill at 28 s, a pause at 48 s and a wipe at 66 s, each undone after 3 to 5 s. A script wrote the cut-off into the machines' conditions.

| Run | Result |
|---|---|
| 6 CPU-s withheld | All 5,629,696 delivered once and in order. Worst p99 of a second: 2.8, 2.6, 2.9 and 2.8 s. After the wiped machine's return, 13.0 s, and the slowest message took 21 s. |
| 2,110 and 1,053 CPU-s withheld | Both hit the timeout of 420 s, and printed nothing. They neither show a loss nor exclude one. |
| The load for 12 cores, while other programs saturated the host | A collapse: 1.55 million messages pending at the end of the trace, and 167,000 when the run was stopped 180 s later. No result either. |

Those builds had no aggregate budget for probes, and balanced the leaders during a backlog. With both (0939e398), the load for 12 cores delivered all 2,053,475 once and in order. Sends were saved again after
1.0 to 1.1 s, and the worst p99 of a second was 2.6, 2.3, 4.3 and 2.6 s, and 8.3 s after the wiped machine's return. That run had its cores, so it does not show that the collapse is cured.

**The wiped machine.** Its lost entries end each leader's term, by the last [rejoin rule](../docs/design/group-log.md#the-rejoin-rule). The deposed leader has the best log and is elected again, but must
replay it, so it passes the leadership on. Five shards then moved at once. The cure is to keep that term, by giving the returning disk a new member ID. It is not built.
This is also one way in which a leader hands over within a second of its election; a member now logs why it does.

## Handovers

The old leader spent 150 to 400 ms on ending its subscriptions, and now spends under 30. The successor needs 350 to 550 ms for 75,000 accounts, most of it
for adding and publishing them in the overlay, and their subscriptions take another 1.2 s beside the backlog.

| Load on each shard of 75,000 accounts | Operations | Worst p99 of a second, s; otherwise about 0.25 |
|---|---|---|
| A third of the peak; 32 cores | a drain, two restarts by SIGTERM | 0.97, 1.1, 1.1; no refusal |
| Peak; 32 cores | balancing | 1.7 |
| Peak; one shard and everything else on 4 cores; two runs | two drains each | 2.0 to 2.8; no refusal |

A join and a replacement at peak completed on 12 cores in 30 and 19 s, with no message pending afterwards, but my script lost that run's latencies, and its repetition on 32 cores timed out.

## One hop between groups

`meshlab generate --accounts 30000 --relays 6 --conversation-share 0.8 --hot-share 0 --rate R --duration 10s`, and `bench --groups 6 --product-limits --rtt 80ms`. The p50 of the
continuations is 50 ms at a rate of 200 on 12 cores, 65 and 67 ms at 2,000, and 68 to 72 ms at 2,000 on 4 cores. The probable cause of the difference is the batch interval of 7 ms at both ends. I did not vary it.

## Starts

A start still reads each log whole, because its index of entries is only in memory. The shards now do that in parallel.
