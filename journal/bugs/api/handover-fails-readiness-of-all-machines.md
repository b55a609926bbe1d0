# A handover failed `/readyz` at every machine

- **Found by** an independent check of dc4c931b.
- **Symptom.** For up to 1 s of each handover, a load balancer had no machine left, and refused sends that the group would have saved.
- **Cause.** Readiness was that of the worst shard, and all machines see the same shards.
- **Fix.** A shard that was ready within the last 5 s counts as ready, provided that the machine has the reports of a majority. After that it counts as an outage, which fails the check only if no shard is ready. Behind Caddy, 544 of 544 sends were saved during nine drains.
- **Cost.** A group that loses all its peers fails `/readyz` 5 s later than before. One shard that stays unready no longer fails it; its leader's status has the problem.
- **Test.** `meshtest.TestOtherMachinesStayReadyDuringAChangeOfLeader` fails without it, and `TestCutOffMachineSoonFailsItsReadinessCheck` without the condition of a majority.
