# A stepped clock dropped an epoch that messages still needed

- **Found by** an independent test of the fixes for clocks and epochs.
- **Symptom.** A relay that restarted with its clock an hour ahead, or whose first peer had, dropped the previous epoch. Its waiting messages of that epoch were not attempted again, and blocked later ones.
- **Cause.** The time since the successor's adoption came from the calendar, or from a survey of one answer. A dropped epoch is never fetched again.
- **Fix.** After a start, the saved epochs stay for one `message_lifetime`, which needs no calendar. A relay that returns after a long absence thus reloads up to a few epochs in vain, after the newest and without delaying its accounts.
- **Cost.** After a start, expired epochs take CPU time and memory for 5 minutes. Not measured.
- **Test.** `meshtest/timing.TestOwnFastClockDropsNoEpochOfAWaitingMessage` and `meshtest/timing.TestOnePeersClockMakesNoRelayDropTheEpochOfAWaitingMessage`, which fail without the fix.
