# A one-way partition was found only after 30 s

- **Found by** a change of the overlay's repairs, after which `TestPartitionedRingsMerge` failed. Other seeds failed without that change too.
- **Symptom.** Half of 40 relays could not send to the other half, but still received from it. In 60 seeds, both rings were repaired after 8.3 s in the median, and a quarter needed 17 to 31 s. Until then a relay kept neighbours that it could not reach.
- **Cause.** The pings that follow a failure left out any peer that had been heard in the last second. The other side's own pings and probes arrived at just that time.
- **Fix.** Those pings include every held peer. The median is now 2.2 s, and the slowest seed takes 10 s. It costs 5% more datagrams in the [first 10 s of a partition](../../partition-storms.md).
- **Test.** `TestOneWayPartitionIsDetectedOnLinksThatStillReceive`, which fails without the fix. It was found and checked in simulation only.
