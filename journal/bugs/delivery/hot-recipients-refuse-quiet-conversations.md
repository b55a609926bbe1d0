# Many hot recipients of one home got its quiet conversations refused

- **Found by** an independent tester of 2edab1ba, on real processes.
- **Symptom.** 100 overloaded accounts behind 5 Mbit/s: 135 of 369 sends in quiet conversations with that relay got 429, against 4 of 378 with dc4c931b. So did 52 of 1,477 to a healthy relay, as with dc4c931b.
- **Cause.** Any sender with one active message counted as a part of the standing queue. But destinations take turns for credit, so a quiet conversation passes that queue, and a message to another home never meets it.
- **Fix.** A sender is refused for a home's queue only if its pair has 8 active messages, or if the wait for credit really exceeds 3 s. It is refused for the relay's queue only with 8 active messages, or with some for 500 ms.
- **Test.** `admission.TestQueueForCreditRefusesThoseWhoWouldWaitInIt` and `TestStandingQueueRefusesNoSenderWhoseMessagesPassIt`. Both fail without the fix. In the tester's script, no send to the healthy relay was refused, and 6 of 369 to the slow one, in one run. The script requires none, so it still fails: on a busy host with 21 and 105 of 369.
- **Still open.** Credit starts unlimited, so the first second of an overload queues many at the home, and every destination then waits over 3 s for its turn. A quiet sender's second message is refused like any other's. Exempting pairs with under 8 messages would let a shard of many quiet senders queue for 10 s, at which all of them are refused, so that was not built. `delivery.TestOnsetOfManyHotRecipientsRefusesAQuietConversation` is the expected failure.
