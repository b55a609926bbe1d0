# A correction of all clocks between export and import moved the deadline

- **Found by** an independent test of the fix for `bug-stale-clock-samples-delay-notice-after-move.md`.
- **Symptom.** All clocks stepped back by 20 s in transit, and the notice came after 56 s, with a timeout of 40 s. After a step ahead, the message failed at the import.
- **Cause.** The renewal at the import overwrote the samples that had measured the step.
- **Fix.** A relay keeps the consensus from before the last step of its own clock, and the time of that step. If the peers have stepped too and the export may precede the step, an import converts with both consensuses, and takes the earlier deadline that has not passed.
- **Cost.** A common step back repeats an interval of calendar time, so a message that is exported in it, or up to 5 s later, fails early by the step. Each step of the event loop reads the calendar clock once more.
- **Test.** `scenarios/common-step-back-in-transit-delays-notice`, `scenarios/common-step-ahead-in-transit-fails-message-at-import` and `scenarios/common-step-before-export-keeps-deadline`.
- **Open.** Two cases in which no clock was right at the export look, to the new home, exactly like ones in which its peers were right. Without the renewal at an import, those would be wrong instead.
  - A common step ahead that leaves some time fails the message early (`scenarios/small-common-step-ahead-in-transit-fails-message-early`). It looks like a pause of the new home's virtual machine, after which the former consensus would make the notice late.
  - A step back of the peers alone, smaller than the time in transit, delays the notice (`scenarios/peers-step-back-in-transit-delays-notice`). It looks like their correction before the export, after which the former consensus would fail the message early.
