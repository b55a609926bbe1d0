# A late relay gave 404 for an account that its peers served

- **Found by** an independent test of [the fix for slow clocks](slow-clock-resolves-passed-handle.md).
- **Symptom.** With right clocks, a send to a new account's ID got 404 from a late relay between the activation and the adoption.
- **Cause.** Only adoptions made the active epoch count as outdated.
- **Fix.** The rule for [a slightly slow clock](slightly-slow-clock-without-manifests-uses-old-epoch.md) covers it: the send gets 503 once most surveyed peers have activated a later epoch. The relay stays ready until the adoption.
- **Cost.** An unknown name gets 503 instead of 404 during that time.
- **Test.** `meshtest/timing.TestLaggingRelayGivesNoAnswerOfItsOldEpoch`.
