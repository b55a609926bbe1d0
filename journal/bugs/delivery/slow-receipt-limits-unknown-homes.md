# One slow receipt limited all first contacts

- **Found by** an independent tester of the new [flow control](../../credit.md), on real processes. No release has it.
- **Symptom.** After one receipt with a queue, 400 large messages for a dead relay delayed a local message and a first contact with a healthy relay by 14.7 s, against 0.5 s.
- **Cause.** All unknown homes shared one credit, to which a first answer's report applied. Local recipients count as unknown until they answer. No later answer raised it, and the dead relay's requests held it.
- **Fix.** Unknown homes need no credit, and a report applies to the home that it names. A credit also ends with the reported queue, once a request fails.
- **Test.** `flow.TestQueueOfAFirstAnswerLimitsNoUnknownHome` and `TestCreditOutlastsNoQueueWhoseRequestsFail`. The tester's script then measured 0.5 and 0.8 s.
