# A second process with one key missed the first one's failover

**Found by** a test of [old reads](../starts/restored-memory-serves-old-reads.md) that ran a copy of a relay's keys while the original had lost UDP. In 3 of 16 runs the copy waited for good for a replica
that "has lost part or all of its copy". In simulation it started from the old log, and then reported `data_loss`.

**Cause.** The copy read the memberships at its start and fenced their relays 20 s later. The original had moved its log in between.

**Fix.** A discovery with restored keys ends with a second round of queries, and follows any later membership. 16 of 16 runs then recovered.

**Cost.** One more round trip in such a start, or 3 s if a relay has stopped answering. A failover between that round and the fence is still missed, with the same two results.

**Test.** `TestLaterRunFollowsAFailoverDuringItsDiscovery`, all 12 of whose timings fail without the fix.
