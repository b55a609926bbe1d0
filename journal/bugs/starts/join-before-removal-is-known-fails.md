# A join fails before the machine has learned of its removal

- **Found by** an independent review of the groups' random test.
- **Symptom.** A machine was removed while it was down. `group join` at once after its start failed after a minute with "was removed". It showed in process, 3 of 3 times; real processes were not tried.
- **Cause.** The machine still had its former roster, so `hasJoinedWith` took the request for a repetition.
- **Fix.** A machine decides on a join only once it hears the roster's leader, or has been told of its removal. Otherwise it refuses after 5 s, with the roster's outage.
- **Rejected.** Repeating the request while the command waits, which would undo the removal of a machine whose join is stuck.
- **Cost.** In a group without a majority, a repeated join fails after 5 s instead of waiting for a minute.
- **Test.** `meshtest.TestMachineJoinsBeforeItHasLearnedOfItsRemoval`, which fails without the fix.
