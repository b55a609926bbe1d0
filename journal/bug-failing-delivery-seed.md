# Failing delivery seed

`TestRandomFaults` missed an outcome at seed 2956 at 748df51.

- **Found by** an independent test.
- **Symptom.** `go test ./internal/delivery -run RandomFaults -seeds 5000` fails at seed 2956: no outcome at the deadline.
- **Cause**, from reading. Not known.
- **Fix.** None; the bug is open.
- **Test.** There is no expected-failure test.
