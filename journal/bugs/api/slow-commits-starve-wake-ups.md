# Steady traffic and slow commits suppressed wake-ups

- **Found by** an independent tester.
- **Symptom.** With commits of about 3 s and 2 messages a second, a device got one wake-up and then none.
- **Cause.** An incomplete check was repeated for the account's newest event, which was never committed after 2 s. Committed events before it were ignored.
- **Fix.** While a check's event is not committed, devices are woken for the newest message or failure that is.
- **Cost.** A backward scan of the mailbox to that entry, every 2 s, for a subscribed account whose commit is late.
- **Test.** `meshtest.TestSteadyTrafficWithSlowCommitsWakesADeviceEachMinute`.
