# Console cannot send

The console waits out a whole rate limit, and six tabs over plain HTTP cannot send.

- **Found by** an independent test.
- **Symptom.** The console sleeps for a whole `retry_after_ms`, an hour after a rate limit, with no button. Six tabs on one relay over plain HTTP cannot send.
- **Cause**, from reading. `console/assets/outbox.js:91`
- **Fix.** None; the bug is open.
- **Test.** There is no expected-failure test.
