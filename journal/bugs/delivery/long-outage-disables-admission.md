# After an outage of a message's lifetime, an overloaded home's senders are admitted

- **Found by** an independent tester of 21b0806e, on real processes.
- **Symptom.** 40 pairs offered 150 messages a second to a relay that took 65. It was down for one lifetime. From 40 s after its return, 5,754 of 8,415 saved messages failed with a notice, and with a lifetime of 60 s, 6,826 of 8,266. Without the outage none did.
- **Cause.** By reading: [the rule for a pair that falls behind](one-outage-disables-admission.md) needs receipts that get later, and the lifetime limits that.
- **Fix.** A pair is also behind for 30 s after one of its messages expires, if its home has answered for 20 s, and has lately answered for that recipient or reported a queue. A deferred pair, such as one with a full mailbox, does not count. In the tester's script with a lifetime of 60 s, none of 1,413 to 1,904 later messages failed in four runs, against 7,331 of 8,376 just before.
- **What failed.** Counting a receipt within 10 s of the lifetime left 6,176 of 6,974 failures: such a pair hardly gets receipts, since its oldest message expires within a round trip and is then settled. Requiring 10 s of final answers to the pair itself left 96 of 1,223, because some pairs got their first answer 30 s after the return.
- **Cost.** A home that keeps up can still have starved pairs whose backlog expires 20 s after its return. At a third of its capacity, 0 to 214 of 10,000 to 16,000 sends were then refused in six runs, against 2 to 54.
- **A regression.** The next tester found that a list got 429 for about half of the time if one member had moved to a dead relay, and its former home reported a queue for any account. So the destination must also be open: one in an outage may have left that home. `TestExpiryForAnAbsentAccountOfABusyHomeRefusesNoSend` fails without that.
- **Still open.** Sends of the first 20 s after the return are admitted and can fail, since the backlog of a fast home expires then too. `delivery.TestFirstSendsAfterALongOutageOfAnOverloadedHomeFail` is the expected failure.
  Also, a settlement's answer adjusts no credit. In that test's network, whose queue has no limit, the whole backlog therefore left within 10 s, and messages that were admitted after it had expired failed behind its copies. On processes the link refuses such requests, and that did not happen.
- **Test.** `delivery.TestOverloadedHomeRefusesSendsAfterAnOutageOfALifetime` fails without the fix. `TestFastHomeTakesAllSendsAfterAnOutageOfALifetime` and `TestExpiryForAnAbsentAccountOfAWorkingHomeRefusesNoSend` check its limits.
