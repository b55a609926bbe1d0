# Timeouts of a group on slow machines

**Problem.** At [full size](scale-runs.md), the large groups elected without end: one had 278 elections in the minutes of its log. Their hosts' networks were saturated, round trips within a site took 75 to 280 ms with losses, and a tenth
of the hosts lost half of their cores. A heartbeat that was 600 ms late caused a takeover, and its announcements to 15,000 peers made the next heartbeats later. A silence of 1 s also ended the TCP link, and with it every forwarded stream.

I had seen the beginning of this in [an earlier run](returning-machines.md#seconds-22-to-50-of-that-run), and wrongly decided that a longer timeout would not help. I had judged each election alone, and not what it costs the others.

| Option | Assessment |
|---|---|
| A longer fixed timeout | Every real failover pays for it, and no value suits both a zone and a starved host. |
| Double it after each false election | It learns only from damage, a member cannot tell a false election from a handover that it has missed, and each of twelve shards would learn alone. |
| Follow the gaps between keepalives | They pass the queue of frames, in which the heartbeats wait. |
| A timeout for each pair of machines | A leader whose uplink is full still hears the others promptly, so it would step down first. |
| **One factor for the group, from pings that queue behind the frames** | Chosen. It rises with delays that are still too short to cause an election. Each ping carries it to the other machine. |

Doubling at each slow answer failed `TestGroupSavesAgainSoonAfterItsLeaderFails`, whose third pause in a row then took 3.8 s. The steps are now 1.4, 2, 4 and 16: two pauses leave a failover under 2.5 s, and a lasting delay reaches the limit as soon as before.

| | Fixed timeouts | With the factor |
|---|---|---|
| `TestSlowGroupStopsElecting`, in virtual time: terms begun during the first 6 delays of 0.5 to 2.5 s; during the next 20 | 7 to 9; 15 to 17 | 4; 0, in all 60 runs |
| Real processes, 30,000 accounts in six shards; each machine is stopped for a mean of 0.7 s every 3 s, for a minute: takeovers | 33 | 5 |
| Ended links | 32 | 2 |
| p99, and the slowest message, s | 2.1; 4.9 | 3.4; 12.3 |

The real runs are single ones, on a saturated host, and without the change of the client. **The latency was worse with the factor.** A takeover is cheap at that size, so leaving a stopped leader was quicker than waiting for it. The factor pays where
a takeover costs more than the stall, and that needs thousands of peers.

A killed process closes its links, so its followers campaign after the unscaled timeout.

## A starved leader

With the factor, a run of 10,000 relays had no storm of elections. But a leader on a host that withheld 70% of its CPU time then kept its shard for minutes, beside two machines with idle cores.

| Signal | Assessment |
|---|---|
| Overload alone, with a backoff | Under plain overload every move costs a takeover, and gains nothing. |
| The lateness of a machine's timers | It rises with the leader's own load, so it follows the shard to the next machine. |
| **Overload, and a share of steal time of at least a half and twice a follower's** | Chosen. That share hardly depends on who leads. It misses a machine that is slow for another reason. |

I stopped the leader of one shard with 50,000 accounts for 80% of the time, and added the corresponding steal time to its readings. It handed over after 10 s; the worst p99 of a second was 12.7 s, and then 0.22 s again.
Without those readings it reached 25.7 s, and the backlog lasted as long as the load. These are single runs.

## One slow machine

One factor for the group let a single sick machine [keep its shards through stalls of 10 s](bugs/network/one-slow-machine-delays-failover.md), where a dead one loses them in a second.

| Option | Assessment |
|---|---|
| Followers use only their own pair's factor | Not built. Each pair would learn alone, and the first stall of each would cause the elections of run 34. |
| A machine with a high factor cannot lead, and hands over at once | Not built. It moves shards for delays that cause no election, and overloads the others. |
| Waive the factor once a leader has announced its handover | Not built. It misses every sick machine whose steal time is not measured. |
| **Apply at most twice the factor of the second slowest pair, and give the slowest machine no shard** | Chosen. If leading is what makes a machine slow, its successor is the second slow one, and the whole factor applies. So it adds one takeover for each shard at most, until the factor has decayed. |

`TestSlowGroupStopsElecting` is unchanged. In 40 runs, 4 or 5 terms began during its first 6 delays, and 0 or 1 during the next 20. In the two runs that I traced, that one was a handover which evened the leaders.

## Not done

- The simulator has no links between machines, and so keeps the factor at 1.
- Balancing counts shards and not capacity, so a machine with two starved followers keeps all that it leads.
