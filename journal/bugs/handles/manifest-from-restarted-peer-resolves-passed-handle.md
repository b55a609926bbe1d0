# A manifest from a restarted peer resolves a passed handle

This was open at commit 6b503134. [Only an ID identifies a recipient](../../recipient-ids.md) removed its cause.

- **Found by** an independent test of the fixes for clocks.
- **Symptom.** With a publisher's clock 3 minutes ahead, a message reached the handle's former account.
- **Cause.** A restart resets the age that a relay reports for a manifest. It keeps the unclamped age only in its saved state.
- **Why it is open.** It was found too late to test a change of the gossip. Reporting the unclamped age is the fix to try.
- **Cost.** None, as nothing changed.
- **Test.** `meshtest/timing.TestLaggingRelayGivesNoAnswerOfItsOldEpoch`, an expected failure.
