# Overload test fails

`TestThreeTimesTheSustainableLoad -full` often fails.

- **Found by** an independent test.
- **Symptom.** `TestThreeTimesTheSustainableLoad -full` failed 10 of 13 runs in the journal, and 1 of 3 since.
- **Cause**, from reading. Not known.
- **Fix.** None; the bug is open.
- **Test.** There is no expected-failure test.
