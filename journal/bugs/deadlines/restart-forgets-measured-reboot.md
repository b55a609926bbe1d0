# A restart discarded the measurement of the preceding reboot

- **Found by** an independent test of [the measurement of reboots](peer-clock-step-fails-message-early.md).
- **Symptom.** A relay rebooted with a clock step while its peers kept running. Then a peer's process restarted, and then its own. The notice came after 75 s instead of 55, or at once if the clock was 30 days behind. A second reboot did the same.
- **Cause.** The converted expiry was only in memory, and a restarted peer knows only the present boot.
- **Fix.** The clock record includes the reported boots. Replay applies the clock records of earlier boots too, so each reboot needs only the reports of its predecessor.
- **Cost.** About 10 bytes in that record for each reported boot. Reports of an older boot no longer correct an expiry that a start has converted.
- **Test.** `scenarios/restart-forgets-measured-reboot` and `TestMeasuredRebootSurvivesLaterStartsWithoutItsReport`.
