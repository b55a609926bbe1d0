# A reboot with a far wrong clock failed waiting messages at once

- **Found by** a comparison of the promises with those of 748df51, which has the bug too.
- **Symptom.** A relay with one peer rebooted with its clock 30 days behind or ahead. A message that was 3 s old failed at the start.
- **Cause.** Without a consensus, [a peer's clock](bug-clock-step-across-reboot-delays-notice.md) could only shorten the time that the relay's own clock left, and that left none.
- **Fix.** If the relay's clock is outside the message's lifetime, the peer that the message was measured against decides. No other peer stands in for it, because a slower one would delay the notice.
- **Cost.** If that peer's clock went back too, the notice comes later, by at most `message_timeout` after the start.
- **Test.** `scenarios/reboot-with-wrong-clock-fails-message-at-once` and `TestOnePeerKeepsTheDeadlineThroughARebootWithAFarWrongClock`. [The ambiguous cases](bug-peer-clock-step-fails-message-early.md) are open.
