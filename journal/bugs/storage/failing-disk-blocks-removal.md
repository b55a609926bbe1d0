# A full or hung disk blocked the removal of another machine

- **Found by** an independent check of this round's changes, and the third cause by the new test.
- **Symptom.** With one of five machines' disks full, `group remove` of another never ended under load. With that machine dead, it took a second.
- **Causes and fixes.**
  1. Any machine that sent reports got new replicas. One whose disk has failed for 10 s now counts as absent for the shards that it does not store yet, and `group rebalance` does not wait for it.
  2. The command took each new text for progress, and a growing lag changed the text. Only a new state or a falling lag counts now.
  3. A leader whose disk stalled could not serve its new members, and had no successor if both other voters were to leave. It now withdraws the change, hands over, and the next leader begins it again.
     The first version let it begin the change again as soon as it had a successor, and so oscillated in 1 of 16 runs.
- **Cost.** A stall of 1 s at such a leader discards its learners' partial copies.
- **Test.** `meshtest.TestFailingDiskBlocksNoRemovalOfAnotherMachine`, whose two cases fail without the fixes, and `command.TestOnlyAFallingLagIsProgress`.
