# The new home's restart after a common step back delays the notice

This was open at commit 6b503134. [Two timers and no peer's clock](../../two-timers.md) removed its cause.

- **Found by** an independent test of the fixes for clocks.
- **Symptom.** The notice came after 56 s with a timeout of 40 s.
- **Cause.** The new home keeps the last step of its clock only in memory.
- **Why it is open.** It was found too late to test a stored format. Saving that step is the fix to try.
- **Cost.** None, as nothing changed.
- **Test.** `scenarios/restart-after-common-step-back-delays-notice`, an expected failure.
