# After a restart, right clocks followed one fast clock into an epoch

- **Found by** an independent test of [the fix for slow clocks](../epochs/slow-clock-restart-before-adoption-uses-old-epoch.md), which caused it. No release has it.
- **Symptom.** Relays that restarted one by one refused sends for 10 s, activated an epoch 2 minutes early, and delivered a message to a handle's next account.
- **Cause.** A starting relay followed the activation of most surveyed peers, even of a single one, without evidence that its own clock was the wrong one.
- **Fix.** It follows only if the manifest arrived over 10 s before `issued_at`, or its saved state names an active epoch that is not due. It resumes that epoch without its peers only in the first case, so a corrected clock returns to theirs.
- **Cost.** A relay that has lost its `manifests` file, and whose clock is slow by less than the manifest's age, [stays in the earlier epoch](slightly-slow-clock-without-manifests-uses-old-epoch.md) until the adoption. It refuses the handles that change. If the publisher's clock is over 10 s fast, right clocks count as slow for that epoch.
- **Test.** `meshtest/timing.TestOneFastPeerMakesNoRestartedRelayActivateEarly`, `TestRightClockIgnoresFastPeersAfterARestart`, `TestCorrectedClockReturnsToTheEpochOfItsPeers` and `TestSlightlySlowClockResumesTheEpochOfItsPeers`.
