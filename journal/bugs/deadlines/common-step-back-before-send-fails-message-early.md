# A common step back before the send fails a moved message early

This was open at commit 6b503134. [Two timers and no peer's clock](../../two-timers.md) removed its cause.

- **Found by** an independent test of the fixes for clocks.
- **Symptom.** The notice came after 6 s instead of 36 s.
- **Cause.** [The fix for a step in transit](common-step-back-in-transit-delays-notice.md) takes the earlier of two deadlines, since the new home cannot tell whether the export preceded the step.
- **Why it is open.** It is a regression of that fix, which was kept because a late notice is worse than an early one. No other rule was tried.
- **Cost.** None, as nothing changed.
- **Test.** `scenarios/common-step-back-before-send-fails-message-early`, an expected failure.
