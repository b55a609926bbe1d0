# The report of a disk stall's start or end could be lost

- **Found by** an independent tester, by reading [the fix for stalled replicas](../starts/stalled-second-replica-is-never-replaced.md).
- **Symptom.** A peer avoided a healthy relay as a replica or witness for as long as their link lasted.
- **Cause.** `sendDiskStall` ignored that a full send buffer had refused the frame.
- **Fix.** After a refusal the relay repeats its present state every second. Owners ignore an unchanged one.
- **Cost.** One small frame a second to each peer, while any link refuses it.
- **Test.** `TestRefusedEndOfStallIsSentAgain`, in simulation.
