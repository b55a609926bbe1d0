# A relay without UDP committed through its gateway

- **Found by** an independent check of dc4c931b: `TestRelaysWithEveryKindOfAccessDeliverEverything` passed only with some seeds.
- **Symptom.** The p99 of mixed access was 406 to 447 ms against a limit of 424, and exceeded it with 5 of the seeds 1 to 9. The gateway's loss was not the cause: the slow messages were spread over the whole run.
  The 6% of the messages whose sender had no UDP were 47% of those over 415 ms, and 77% of their commits took 120 ms or more instead of 80.
- **Cause.** Such a relay has a direct path only to its gateway, and a relay without IPv4 to few peers. Those often hold their fair share of three logs already, and decline. An indirect replica counted as acceptable, so the owner never asked again with a higher bound.
- **Fix.** An owner whose primary is indirect asks without a bound, as one does whose replica is on its own machine. 99.6% of all commits then take one direct round trip.
- **Cost.** A gateway can hold the logs of its clients beyond its fair share, up to `max_held_logs` and its space. It carried their bytes before. Its failure now also causes a failover of those clients' primaries. No format changes.
- **Test.** That test, now with four seeds, of which 3, 6 and 8 fail without the fix. Of the seeds 1 to 24, 23 have a p99 of 365 ms and one of 406 ms.
