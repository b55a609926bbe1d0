# A reboot with a far wrong clock failed waiting messages at once

This bug is **open** where the peers neither keep running nor agree on the time. A peer of an earlier version sends no report, and so counts as restarted.

- **Found by** a comparison of the promises with those of 748df51, which has the bug too.
- **Symptom.** A relay with one peer rebooted with its clock 30 days behind or ahead. A message that was 3 s old failed at the start.
- **Cause.** Without a consensus, [a peer's clock](clock-step-across-reboot-delays-notice.md) could only shorten the time that the relay's own clock left, and that left none.
- **Fix.** Peers that keep running [measure the reboot on their monotonic clocks](peer-clock-step-fails-message-early.md), at the cost described there.
- **What failed.** Letting the calendar clock of the message's reference peer decide [delayed the notice](corrected-reference-delays-notice.md), and was undone.
- **Test.** `scenarios/reboot-with-wrong-clock-fails-message-at-once` and `TestOnePeerKeepsTheDeadlineThroughARebootWithAFarWrongClock`. `scenarios/common-reboot-with-wrong-clock-fails-message-at-once` is an expected failure.
