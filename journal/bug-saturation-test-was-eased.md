# Saturation test was eased

`TestSaturatedMachineRecovers` passes only with eased parameters.

- **Found by** an independent test.
- **Symptom.** `TestSaturatedMachineRecovers` was eased in 50cb6de and 5b7d530. With 8 of 120 relays it fails 5 of 8 cases, and all 8 with its first spare capacity of 1.5.
- **Cause**, from reading. Not known.
- **Fix.** None; the bug is open.
- **Test.** There is no expected-failure test.
