# Retry during a request extended a message's expiry

- **Found by** an independent test of [the fix for Retry](console-retry-repeats-after-key-expiry.md).
- **Symptom.** After a suspend during a request, Retry delivered a second copy.
- **Cause.** A message counted as possibly sent only once its request had failed.
- **Fix.** A request in flight counts too.
- **Cost.** None. One run showed a copy without any click after a proxy closed a reused connection, probably the browser's own repetition; it has no test.
- **Test.** `scenarios/console-retry-in-flight-repeats-after-key-expiry`.
