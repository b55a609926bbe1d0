# Sends to a slow home were admitted and then failed

- **Found by** an independent tester of 2edab1ba, on real processes.
- **Symptom.** 8,000 accounts each sent one message of 16 KB within a minute to an account behind 5 Mbit/s. None was refused, and 2,656 of 7,846 failed at their deadline. dc4c931b fails too.
- **Cause.** Every rule against a standing queue exempted a sender without a pending message.
- **Fix.** Once a recipient or its home has waited 10 s for credit, every send to it is refused.
- **Still open.** `delivery.TestBurstOfFirstMessagesOutlastsItsDeadline` is an expected failure. By arithmetic, those 10 s admit over 265 s of work if that many senders offer over 26 times the home's rate. Counting a large message several times against `active_messages` would bound it, but one slow home could then use up that limit for all.
- **Test.** A case of `admission.TestQueueForCreditRefusesThoseWhoWouldWaitInIt` fails without the fix. The tester's script then saved 1,873 sends, refused 5,973 and failed none.
