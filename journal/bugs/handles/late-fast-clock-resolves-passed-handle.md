# A late relay with a fast clock ignored its peers' activations

- **Found by** an independent test of [the fix for slow clocks](slow-clock-resolves-passed-handle.md).
- **Symptom.** Between an activation and its adoption, a late relay whose clock was an hour fast delivered a message to a handle's former account.
- **Cause.** Reported activations counted only for an epoch that was not due. This one was due on arrival, and the minute in which holding it counts had passed.
- **Fix.** An epoch that most surveyed peers have activated always counts as theirs. A relay that does not hold an epoch updates its survey when a peer announces its activation.
- **Cost.** Three more gossip rounds on a late relay, if the publication was delayed.
- **Test.** `meshtest/timing.TestLaggingRelayGivesNoAnswerOfItsOldEpoch`.
