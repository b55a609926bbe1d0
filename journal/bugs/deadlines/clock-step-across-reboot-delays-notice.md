# Without a consensus of peers, a clock that went back delayed the notice

- **Found by** an independent test of [the fix for restarts](clock-step-delays-notice.md). Another found the variant with a rewound uptime.
- **Symptom.** A machine rebooted with its clock 25 s behind, among peers whose clocks all differed. The notice came 25 s late. With one peer and a rewound uptime it came 42 s late, although every calendar clock was right.
- **Cause.** Peers' clocks were used only if they agreed. But elapsed time needs only a steady clock, not a right one.
- **Fix.** Unless all peers agree, a stored offset names the one peer that it refers to. After a reboot or a move, that peer shows the step. If it does not answer, any peer at the same offset stands for it, and otherwise the fastest. A step only shortens the wait. If no peer has answered, or the deadline seems past, the message gets at most 25 s: a relay that is up by the deadline then gives the notice within 295 s. After a restart, time counts that has passed on both the calendar clock and that peer's.
- **Cost.** Up to 6 bytes in a send's record while the peers are not unanimous. Without a consensus, a peer whose clock steps forward, or a missing one among wrong clocks, makes messages fail early, with a notice. In the 25 s the notice can follow the `deadline`.
- **What failed.** Comparing the slowest peer before with the fastest after needs no name and is always in time. But it takes steady wrong clocks for a step, and failed messages early in 3 of 135 simulated seeds. Naming the first peer failed 1 of 540, in which it was missing and no other had its time; so the peer is from the largest group.
- **Stored uptime.** A clean shutdown with pending messages appends a clock record, and no message gets more time after a reboot than it had at the last record of its boot. If the calendar clocks show over 5 s more, they have gone back and the outage has an unknown length, so the message gets at most 25 s. That can be early, with a notice. The shutdown waits up to 1 s for the commit, and skips the record on a full disk.
- **Open.** If the peers' clocks go back together with the relay's, the calendar clocks show a shorter outage. Peers that keep running now [measure the reboot on their monotonic clocks](peer-clock-step-fails-message-early.md). If they rebooted too, no complete fix exists: a step of 18 s in an outage of 20 s gives every relay the inputs of an outage of 2 s (notice after 63 s instead of 45). After a power loss, the time before it can be hidden too. Only giving each message 25 s after every reboot would be in time, and that breaks the promise that messages wait.
- **Test.** `scenarios/clock-step-across-reboot-delays-notice`, `meshtest/timing.TestRewoundUptimeDelaysNoNotice`, `TestOnePeerKeepsTheDeadlineWhenTheClockGoesBack` and `TestStepIsMeasuredWithoutAConsensus`. `scenarios/common-clock-step-delays-notice` has running peers, and `scenarios/common-reboot-undoes-elapsed-time` and `TestCommonClockStepCannotUndoTheWaitBeforeAShutdown` the stored uptime; `scenarios/common-reboot-with-clock-step-delays-notice` is an expected failure.
