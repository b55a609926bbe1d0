# A reboot without the reference peer failed messages early

- **Found by** an independent sweep of 5,400 new simulated scenarios, at seed 622557. It is a regression of [the fix for clock steps](clock-step-across-reboot-delays-notice.md).
- **Symptom.** Four relays had four different steady clocks. Two rebooted while a third was cut off, and their messages for it failed after about 60 s instead of 265 s.
- **Cause.** The stored offsets named the relay that was cut off. The fastest peer stood in for it, and the 10 minutes between those two counted as a step back.
- **Fix.** An offset also stores how far the fastest peer led its reference. If the reference is missing, a peer at that distance shows that there was no step.
- **Cost.** Up to 3 more bytes in a send's record while the peers are not unanimous.
- **Bound.** If both are missing and a remaining peer is ahead of the reference, messages still fail early, with a notice. The stored offset cannot tell that from a step.
- **Test.** The seed in `TestRegressionSeedsKeepEveryPromise`, and a case of `TestStepIsMeasuredWithoutAConsensus`. Both fail without the fix.
