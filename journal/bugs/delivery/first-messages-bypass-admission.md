# Sends to a slow home were admitted and then failed

- **Found by** an independent tester of 2edab1ba, on real processes.
- **Symptom.** 8,000 accounts each sent one message of 16 KB within a minute to an account behind 5 Mbit/s. None was refused, and 2,656 of 7,846 failed at their deadline. dc4c931b fails too.
- **Cause.** Every rule against a standing queue exempted a sender without a pending message.
- **Fix.** Once a recipient or its home has waited 10 s for credit, every send to it is refused.
- **Second fix.** Those 10 s admitted over 265 s of work if the senders offered over 26 times the home's rate. The first in line for credit knows how many it has passed, which gives the line's rate without a meter. Sends are now also refused if the whole line would take 90 s at that rate. Counting a large message several times against `active_messages` was rejected, since one slow home could then use up that limit for all.
- **Still open.** A burst that is over before the line has a rate, in about a second, is admitted whole. So is one to recipients whose home is unknown. Only a fixed limit could refuse it, and that would refuse a fast home's bursts too. `delivery.TestBurstWithinASecondOutlastsItsDeadline` is the expected failure.
- **Test.** A case of `admission.TestQueueForCreditRefusesThoseWhoWouldWaitInIt` fails without the first fix. The tester's script then saved 1,873 sends, refused 5,973 and failed none. In `delivery.TestBurstOfFirstMessagesIsRefusedBeforeItOutlastsItsDeadline`, 662 of 2,000 messages fail without the second; with it 974 are refused and none fails.
