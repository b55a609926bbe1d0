# A steadily slow leader kept its shards, and two slow machines cost 16 s

- **Found by** the ledger of known issues of dc4c931b, and an independent test of a half-upgraded group.
- **Symptom.**
  1. In a mesh test, one machine's delay to the others grew gradually to 3 s. It kept its shard for good, and each send took that long, beside two healthy machines.
  2. After two machines had stalled repeatedly, a further stall held sends for 14 to 16 s, where the manual says 10.
- **Cause.**
  1. Only a silence deposes a leader, and a steady delay has none. Balancing gave such a machine no shard, but took none away.
  2. The followers elected after 9.6 s. A request that had been forwarded to the former leader ended only with its link, after 1 s times the timeout factor of 16.
- **Fix.**
  1. A leader hands over once its round trips to all other machines have exceeded 1.2 s for 5 s, to a follower that needs much shorter timeouts. The same comparison keeps balancing from moving the shard back.
  2. A silent link ends after 10 s at the latest.
- **Rejected.** Comparing only the timeout factors. Those last for minutes, so a machine that joins a group which has been slow would get every shard.
- **What remains.** A leader whose processors are slow keeps its shards, unless that shows as [stolen time](congested-network-moves-idle-leaders.md) or in its round trips. `status` does not name a slow machine; its log has the handover's cause.
  A follower that is not the preferred successor campaigns after up to 12 s in a group of three.
- **Cost.** A report has one more field, which earlier releases ignore. A leader that its own load delays that much costs one takeover for each shard.
- **Tests.** `meshtest.TestSteadilySlowLeaderHandsOver` and `TestTwoSlowMachinesDelayAFailoverByTenSeconds` fail without the two parts. `TestEquallySlowMachinesKeepTheirShards` covers the opposite case.
