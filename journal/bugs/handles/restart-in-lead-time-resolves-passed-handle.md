# A restart during the lead time, with a clock behind the publisher's, resolved a passed handle

- **Found by** an independent test of [the fix for slow clocks](slow-clock-resolves-passed-handle.md).
- **Symptom.** Messages reached a handle's former account for 35 to 41 s after all peers had activated a promptly published epoch.
- **Cause.** A relay limits a manifest's age to the one by its calendar, so the lead time began again at the restart. Peers announce no activation that is also an adoption, and idle gossip is slow.
- **Fix.** A relay also keeps and saves the age without that limit. Once the lead time has passed by it, and half of the surveyed peers hold the epoch, handles that change are refused. Activation is unchanged.
- **Cost.** An overstated age, as from a restart with a fast clock, makes a relay that receives it refuse those handles early. Gossip still carries the limited age, so a relay that gets the manifest from such a restarted peer depends on its survey and its peers' clocks.
- **Test.** `meshtest/timing.TestLaggingRelayGivesNoAnswerOfItsOldEpoch` fails without the fix.
