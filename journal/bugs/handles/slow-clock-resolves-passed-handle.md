# A running relay with a slow clock resolved a passed handle

- **Found by** an independent test of [the fix for slow clocks](../epochs/slow-clock-restart-before-adoption-uses-old-epoch.md).
- **Symptom.** A message reached a handle's former account 20 s after all peers had activated the epoch that passes it on. The epoch was published 45 s after its signing.
- **Cause.** A running relay considered only its peers' adoptions, which follow their activations by that delay.
- **Fix.** A relay announces an activation that precedes the adoption, and a peer for which it is not due updates its survey. Once half of the survey has activated the epoch, handles that change are refused. With three such peers and [evidence of a slow clock](restart-follows-one-fast-clock.md), the relay activates it too.
- **Cost.** One more gossip round for each such epoch. A relay with a right clock also refuses those handles while half of its surveyed peers are fast, and every handle until it has compared the snapshots. Peers of earlier versions report only adoptions, so among them [their clocks decide](../upgrades/upgrade-slow-clock-resolves-passed-handle.md).
- **Test.** `meshtest/timing.TestLaggingRelayGivesNoAnswerOfItsOldEpoch` and `TestRunningSlowClockActivatesWithMostPeers`.
- **What failed.** Following any majority made a slow clock activate 4 minutes early behind two fast peers, which `TestActivationTimeUnderClockSkew` forbids. Without evidence no rule can activate safely: a clock that is 30 s slow after a delay of 45 s gets the same inputs as a right one after a delay of 15 s whose peers are 30 s fast.
