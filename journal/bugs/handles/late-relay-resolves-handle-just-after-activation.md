# A late relay resolved a passed handle just after its peers' activation

- **Found by** an independent test of [the earlier fix](late-relay-without-snapshot-resolves-passed-handle.md), as a lead; the two triggers by reading.
- **Symptom.** If an epoch was published 8 s after its signing, late relays sent to a handle's former account for at least 4 s after all peers had activated it. A relay that had been paused through the publication resolved that account until a peer answered.
- **Causes.** Peers activate an epoch by the calendar, but the check began only once its whole lead time had passed since the publication. And an answer from before a pause counted for 10 minutes, twice the default lead time.
- **Fix.** The check begins at the activation. A handle needs an answer from the last 8 idle gossip intervals, 2 minutes, and after half of that the relay asks several peers. By reading, it also covers an epoch that peers load over a minute late, and a manifest that arrives over a minute after its adoption.
- **Cost.** A relay that has reached no peer for 2 minutes, instead of 10, takes operators' arguments only as IDs. After a pause of that length, sends to a handle get 503 for one round trip. A relay with a fast clock refuses a changing handle early.
- **Limits.** A relay cannot know of an epoch that none of the peers which it reaches has, nor of one that is published and activated within those 2 minutes while it is paused or cut off. If peers load an overdue epoch, it learns that by polling. That lag did not show in 11 runs of 7 to 14 relays.
- **Test.** `scenarios/late-relay-resolves-handle-just-after-activation` and `meshtest/timing.TestResumedRelayResolvesNoHandleUntilAPeerHasAnswered`, which fail without the fix.
