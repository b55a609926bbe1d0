# On a full disk, three revocations blocked acknowledgements

- **Found by** an independent test of the fixes for late settings.
- **Symptom.** Once settings had used the spare room, an acknowledgement after three revocations got 503.
- **Cause.** Acknowledgements leave the whole part for revocations, even after revocations have used some of it.
- **Fix.** Settings leave that part a second time. The cost is 48 KiB less for settings on a full disk.
- **Test.** `scenarios/revocations-exhaust-full-disk-reserve`.
