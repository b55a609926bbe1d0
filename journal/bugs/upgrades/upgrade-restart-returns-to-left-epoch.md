# A restart with a slightly slow clock resolved handles in an epoch that the relay had left

- **Found by** an independent test of [the fix for fast peers](../handles/restart-follows-one-fast-clock.md), which caused it.
- **Symptom.** Between an activation and its adoption, a relay restarted 50 s behind and delivered a message to a handle's former account. Its peers were of an earlier version, or had restarted with the same step. An account of the later epoch got 404.
- **Cause.** The relay let its peers decide whether its clock had been corrected, and took the lack of a reported activation for a denial.
- **Fix.** Until it is again in the epoch that it had activated, it refuses the handles that change, and gives 503 for accounts that it lacks. The `manifests` file names that epoch over further restarts.
- **Cost.** A relay whose fast clock was corrected across a restart refuses the same until that epoch's activation.
- **Test.** `meshtest/timing.TestLaggingRelayGivesNoAnswerOfItsOldEpoch` fails without the fix. `scenarios/upgrade-restart-returns-to-left-epoch` also passes by [the peers' clocks](upgrade-slow-clock-resolves-passed-handle.md).
- **Open.** Other sends are saved in the earlier epoch meanwhile, which is retained, so they arrive: `meshtest/timing.TestLaggingRelayGivesNoAnswerOfItsOldEpoch`. The relay has the same inputs as one whose fast clock was corrected among right peers. Resuming the epoch made that one deliver to a handle's next account, and waiting would refuse all its sends for up to the lead time.
