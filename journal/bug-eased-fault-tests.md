# Eased fault tests

Some other fault tests and the history checker were eased.

- **Found by** an independent test.
- **Symptom.** Others that were eased: journal/sixth-review.md ("A different rule"), restored-flow-tests.md and simulator.md list them. `lab/history/summary.go:16` excuses a late notice after any outage in the last 30 s.
- **Cause**, from reading. Not known.
- **Fix.** None; the bug is open.
- **Test.** There is no expected-failure test.
