# Console reorders after outage

The console reorders messages after its relay was down for over 4 minutes.

- **Found by** an independent test.
- **Symptom.** The console reorders after its relay was down for over 4 minutes: the first message fails and the later ones go out by themselves.
- **Cause**, from reading. `console/assets/outbox.js:68`
- **Fix.** None; the bug is open.
- **Test.** There is no expected-failure test.
