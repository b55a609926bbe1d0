# The SIGHUP test hung under nohup

- **Found by** an independent test of the test suite.
- **Symptom.** `TestHangupStopsARelayCleanly` waited until the test timeout.
- **Cause.** Its relays inherited the ignored signal, and rightly kept ignoring it.
- **Fix.** The test handles SIGHUP while it starts them, so they get the default disposition. Its assertions are unchanged.
- **Cost.** None; only the test changed.
- **Test.** The same test, run with SIGHUP ignored.
