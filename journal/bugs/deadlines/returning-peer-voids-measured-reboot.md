# A returning peer invalidated the measurement of a reboot

- **Found by** an independent test of [an earlier fix](corrected-reference-delays-notice.md), which exposed it.
- **Symptom.** A relay had one peer at a send, and rebooted with its clock 30 days behind while a second peer returned. The deliverable message failed after 4 s.
- **Cause.** One report counted only if no other peer had answered, and the message's offset was unknown.
- **Fix.** Such a report is unconfirmed, and counts unless both offsets are known. The calendar clocks still bound it, as after a restart.
- **Cost.** Without two known offsets, one peer's wrong report can make the notice early, or late if the calendar clocks are wrong too.
- **Test.** `scenarios/returning-peer-voids-measured-reboot` and `TestWrongUnconfirmedReportYieldsToRightCalendarClocks`.
