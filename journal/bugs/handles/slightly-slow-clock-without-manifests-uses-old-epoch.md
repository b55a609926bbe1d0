# A slightly slow clock without its `manifests` file stays in the earlier epoch

- **Found by** a developer, as the cost of [the rule for following peers](restart-follows-one-fast-clock.md).
- **Symptom.** A relay restarted 40 s behind, between an epoch's activation and its adoption. It saved a message in the earlier epoch, which was delivered. It also answered 404 for an account that the later epoch adds.
- **Cause.** Nothing proves that its clock is the wrong one. The refusal of an unlisted account considered only the peers' adoptions.
- **Fix.** That refusal is 503 once most surveyed peers report a later active epoch.
- **Cost.** A right clock among fast peers answers 503 instead of 404 for as long, and closes the gap of a data loss that much later. Peers of earlier versions report no activation, so among them the 404 remains until the adoption.
- **Open.** The send is still saved in the earlier epoch. A right clock whose peers are fast [has the same inputs](slow-clock-resolves-passed-handle.md), and must neither activate early nor refuse sends. Following the peers was tried, and [did both](restart-follows-one-fast-clock.md).
- **Test.** `meshtest/timing.TestLaggingRelayGivesNoAnswerOfItsOldEpoch`; `meshtest/timing.TestLaggingRelayGivesNoAnswerOfItsOldEpoch`, an expected failure.
