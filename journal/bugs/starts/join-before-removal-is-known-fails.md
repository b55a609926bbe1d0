# A join fails before the machine has learned of its removal

- **Found by** an independent review of the groups' random test.
- **Symptom.** A machine was removed while it was down. `group join` at once after its start failed after a minute with "was removed". It showed in process, 3 of 3 times; real processes were not tried.
- **Cause.** The machine still had its former roster, so `hasJoinedWith` took the request for a repetition.
- **Fix.** None yet. Repeating the request while the command waits was rejected, because it would undo the removal of a machine whose join is stuck. The relay should ask the group instead of its own roster.
- **Test.** `meshtest.TestJoinBeforeAMachineLearnsOfItsRemovalFails`, an expected failure.
