# A second replica with a stalled disk was never replaced

- **Found by** an independent test of the core.
- **Symptom.** It stayed `caught_up` for 120 s without an acknowledgement, and the owner's start after a power loss waited for it. By reading, a stalled witness stayed too.
- **Cause.** A stalled relay keeps its links. The owner awaits no answer to lazy records or announcements, and a quiet log never lags enough to count as slow.
- **Fix.** A relay tells every peer when a write for another relay has taken 10 s, and when it ends. Owners then replace it, and do not choose it. The cost is a new frame kind, which earlier versions count as malformed and never send, and a copy of each log that the relay held.
- **Failed attempt.** The owner also awaited each lazy sync, from a second after its request. With that, `TestSaturatedMachineRecovers` took 25.5 s against a limit of 25 s, and `TestReplacementOfTheSecondReplicaIsPaced` failed. It was removed.
- **Test.** `meshtest/storage.TestStalledSecondReplicaIsReplacedAndDelaysNoStart`, and `TestStalledWitnessIsReplacedAndLaterEligibleAgain` in simulation.
