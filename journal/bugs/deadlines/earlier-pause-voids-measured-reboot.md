# A peer's earlier pause invalidated the measurement of a reboot

- **Found by** an independent test of [the measurement of reboots](peer-clock-step-fails-message-early.md).
- **Symptom.** A relay's only peer was paused for 4 s. After a later send, the relay rebooted with its clock 30 days behind, and the message failed at once.
- **Cause.** The pause delayed an announcement, and reports that disagreed were all discarded.
- **Fix.** The earliest counts as [an unconfirmed report](returning-peer-voids-measured-reboot.md). A delay can only make a report later.
- **Cost.** If the reports disagree because a virtual machine was stopped, and an offset is unknown, the notice can be early by that time.
- **Test.** `scenarios/earlier-pause-voids-measured-reboot`.
