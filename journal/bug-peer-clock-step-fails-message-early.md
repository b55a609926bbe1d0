# Without a consensus, a clock that steps ahead during a reboot fails messages early

This bug is **open**.

- **Found by** a comparison of the promises with those of 748df51. It is the cost of [keeping the notice in time](bug-clock-step-across-reboot-delays-notice.md).
- **Symptom.** A relay with a right clock reboots, and its only peer's clock goes an hour ahead. A waiting message fails, with a notice, about 20 s after the start. At 748df51 it waited until its deadline. The same happens if no peer has answered at the start, or by the size of the step if the relay's own clock steps ahead by less than the remaining time.
- **Cause.** Of two clocks that disagree about the time that has passed, the relay takes the one that leaves less.
- **No fix exists.** It gets the same inputs if its own clock went back during a longer outage. Trusting its own clock, as 748df51 did, then gives the notice late, which breaks the brief's five minutes. An early notice is true, the message can be retried, and `auto_retry` goes on.
- **Test.** `scenarios/peer-clock-step-fails-message-early` is an expected failure.
