# A restart with a slow clock just after an activation uses the earlier epoch

- **Found by** `scenarios/slow-clock-starts-in-old-epoch`, which failed 5 of 24 runs with slow syncs and none of 24 without.
- **Symptom.** For about 10 s, messages are saved in the epoch that the relay had left. It is still retained.
- **Cause.** An epoch activates at `activates_at`, but counts as adopted only a lead time after its publication. In between, neither the relay's disk nor its peers' inventories show that it is active.
- **Fix.** Both now name the active epoch, apart from its adoption, so fast clocks still cannot start the retention. A starting relay with [evidence of a slow clock](../handles/restart-follows-one-fast-clock.md) resumes the saved epoch, follows most surveyed peers into a later one, and refuses sends until then.
- **Cost.** The `manifests` file has version 3, and an inventory has 11 more bytes before an adoption. Such a start in a network of under four relays can refuse sends for 10 s, as it did with a right clock, and for up to 5 minutes if the peers that it reaches lack the epoch. Peers of earlier versions report no activation, so among them only the file helps.
- **Test.** `meshtest/timing.TestLaggingRelayGivesNoAnswerOfItsOldEpoch` widens the interval to 35 s. It and `TestSlowClockResumesAnEpochBeforeItsAdoption` fail without the fix. `scenarios/slow-clock-starts-in-old-epoch` again restarts right after the activation.
