# A home that stalled and then hung caused refusals for others

- **Found by** an independent tester of the new [flow control](../../credit.md), on real processes. No release has it.
- **Symptom.** After three freezes of 1 s and one of 30 s, 1,867 of 5,620 sends to that relay got 429, and so did 7 of 19 to a healthy one.
- **Cause.** The short freezes left a small credit. Only the requests within it could time out, so the others stayed active, and filled the relay's standing queue.
- **Fix.** A credit ends with its queue, which left 14 and 394 refusals in two runs: the longer timeout on a link also keeps messages active. So a message that finds its home silent, or without credit, now stays out of the relay's queue, and the first timeout at a silent home makes its pair wait.
- **Test.** `delivery.TestHomeThatHangsAfterAQueueCausesNoRefusal` and `TestOverloadedHomeCausesRefusalsForItAloneAndNoFailure`. The tester's script passed three runs of three.
