# A popular account took all of its home's credit

- **Found by** an independent tester of the new [flow control](../../credit.md), on real processes. No release has it.
- **Symptom.** 1,000 senders wrote to one account behind a 5 Mbit/s uplink. 31 of 75 messages to another account there got 429, and the others took a minute. Under longer load, 38 of 96 failed.
- **Cause.** A home's flows took turns, so the popular account had 1,000 turns to the other's one. Admission judged both by that wait.
- **Fix.** Destinations take turns, and then their flows. A recipient is judged by its own wait, and by that of the home's next destination.
- **Test.** `flow.TestPopularAccountTakesNoMoreTurnsThanAnotherOfItsHome`. The tester's script then had no refusal, and at most 4 to 6 s; f2f5a60f had 23 s.
