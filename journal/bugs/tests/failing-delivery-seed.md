# The model test missed an outcome at seed 2956

- **Found by** an independent sweep of `TestPromisesHoldUnderRandomFaults` with 5,000 seeds. A later sweep had the same symptom at 3619 and 4530.
- **Symptom.** A message had no outcome at its deadline.
- **Cause** at seed 2956. The clock stepped back after a send. The message failed, and was retried while the replica stalled. A crash lost the failure and the retry, so the first send was pending again, with a [deadline that the step had moved](../deadlines/clock-step-delays-notice.md). The model excused such a step, but compared only the clock of the latest send.
- **Fix.** That of the clock step. Applied to 748df51, it makes seed 2956 pass. Each seed now runs a second time, in which two of the model's three relays keep their boot ID and get no excuse for a step. A relay that reboots is excused for a step since the message's last saved send.
- **Cost.** That of [the clock step's fix](../deadlines/clock-step-delays-notice.md). The model test also runs each seed more often.
- **Test.** `TestPromisesHoldWithRegressionSeeds`, and `TestDeadlineSurvivesAnyClockUntilAReboot`, which does not depend on a seed.
