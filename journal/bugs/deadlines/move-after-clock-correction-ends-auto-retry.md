# A move after a clock correction ended automatic retries

- **Found by** an independent test of the core.
- **Symptom.** A message that was saved under a slow clock got its final failure at the import.
- **Cause.** The export left an overdue message's deadline on the clock from before the correction.
- **Fix.** The export restates that deadline from the monotonic end of the retries, as part of the fix of `scenarios/corrected-clock-ends-auto-retry`, at no further cost.
- **Test.** `scenarios/move-after-clock-correction-ends-auto-retry`.
