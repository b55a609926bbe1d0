# A reboot's expiry records exhausted a full disk's reserve

- **Found by** an independent test of the fixes of deadlines.
- **Symptom.** With 12,000 pending messages, a start after a reboot appended 1.3 MB. Acknowledgements got 503, and the next start never became ready. It was a regression of [recording the converted expiry](../deadlines/restart-after-reboot-trusts-calendar.md).
- **Cause.** The start appended one record for each pending message, whatever the room.
- **Fix.** It appends one record of what it has measured: both clocks, the offset, and the step since each stored offset. A replay converts the earlier messages from that. Skipping the records on a full disk was rejected, because it would bring the late notice back.
- **Cost.** A new kind of record.
- **Test.** `scenarios/reboot-exhausts-full-disk-reserve`, with 20 reboots.
