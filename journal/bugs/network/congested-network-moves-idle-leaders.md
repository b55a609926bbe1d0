# A congested network moved leaders that had CPU time to spare

- **Found by** [the runs on a limited network](../../scale-runs.md#40-route-snapshots-on-a-limited-network).
- **Symptom.** A machine handed four shards over at once, to one behind the same limit. Each takeover loaded the network further.
- **Cause.** The [rule for starved leaders](../../slow-groups.md#a-starved-leader) took congested links for a lack of CPU time, whenever the machine also had a high share of steal time.
- **Fix.** The shard's node must also have been in a step for a third of the time. That is elapsed time, so it includes what is stolen or throttled during a step.

  | Recorded handovers with congested links and 50% of steal time or more | Count | The node's busy share in the seconds before |
  |---|---|---|
  | Run 40's last three rounds, where the network was the limit | 114 | 1 to 24%; median 6% |
  | Run 38, with starved leaders | 3 | 59 to 68% |

- **What failed.** I first meant to require a whole core of demand in `/proc/stat`, because those machines were said to be nearly idle. The record refutes that: up to 2.4 of their 4 cores were stolen, beside 0.9 busy ones. Only their shards were idle.
- **On real processes,** with a copy of `/proc/stat` that shows 70% of steal time, in single runs:

  | The leader | Before | After |
  |---|---|---|
  | has an overloaded uplink of 6 Mbit/s | hands over after 10 s | stays for all 45 s |
  | shares a core with two busy loops | hands over after 12 s | hands over after 9 s |

- **Cost.** A starved machine keeps shards that are each less busy than that, as when it leads over three for each core. The new rule has not run on virtual machines with real steal time.
- **Test.** `relay.TestOnlyABusyLeaderWithCongestedLinksIsOverloaded`, which fails without the condition.
