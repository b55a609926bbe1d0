# Late timers failed messages early

- **Found by** an independent check of dc4c931b, under overload and with repeated elections.
- **Symptom.** On a relay whose timers ran over 0.16 s late, messages failed after as little as 135 s of their 265, although every relay was up. A delivered one could first show `storage_error`. Ten pauses of 2 s had that effect for minutes.
- **Cause.** `expiryQueue.updateLead` expired messages 32 times the measured lag early, so that a starved relay's notices would be read in time. It could not tell starvation from pauses or overload.
- **Fix.** [The lead is gone](../../notices-without-a-leader.md#a-starved-relay). A failure that is found late is shown in that step, without waiting for its commit.
- **Cost.** A relay that runs only seconds apart has less time to show its notices; that page has the measurements. After a pause, a `no` can come as `unknown` and `settled`.
- **Test.** `TestRepeatedPausesShortenNoLifetime`, formerly an expected failure, and `TestStarvedRelayGivesANoticeInItsFirstStepAfterTheExpiry`. Both fail without the fix. The latter replaces a test that allowed a notice after 120 s, and required three further steps to fit within 5 minutes.
