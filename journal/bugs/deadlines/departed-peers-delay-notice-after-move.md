# Samples of departed relays delay the notice after a move

This was open at commit 6b503134. [Two timers and no peer's clock](../../two-timers.md) removed its cause.

- **Found by** an independent test of the fixes for clocks.
- **Symptom.** After a common step of the clocks, the notice came after 64 s with a timeout of 40 s.
- **Cause.** Probably, the samples of departed peers keep the export's offset unknown, and its reference can be such a peer.
- **Why it is open.** Dropping those samples was tried, and [let two wrong clocks outvote the right ones](renewal-follows-two-wrong-clocks.md). There was no time for another attempt.
- **Cost.** None, as nothing changed.
- **Test.** `scenarios/departed-peers-delay-notice-after-move`, an expected failure.
