# An admission whose leader failed blocked every join

- **Found by** an independent check; dc4c931b has it too.
- **Symptom.** The disk of the roster's leader hung. Each `group join` failed with the advice to start `machine-4`, which did not exist.
- **Cause.** The leader committed the new ID, and then blocked while it saved the machine's description. Its successor could not recognize the repetition, and waited for that learner.
- **Fix.** An admission replaces any learner of which the leader has no description. It does not reuse the ID, which a machine may have received.
- **Cost.** If the leader changes between two concurrent joins before the first machine has connected, that one is removed and must join again.
- **Test.** `meshtest.TestAdmissionOfAFailedLeaderBlocksNoJoin`, which fails without the fix.
