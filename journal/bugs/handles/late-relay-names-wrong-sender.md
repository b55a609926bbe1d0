# A late relay named a sender by another account's handle

- **Found by** an independent record of dc4c931b, 655 times in five runs.
- **Symptom.** For about 2 s after a pause, events of the new epoch had the sender's former handle, which was another account's in that epoch.
- **Cause.** A relay accepts messages of an epoch that it has loaded but not activated, and named every account in the active one.
- **Fix.** `EpochSet.SelectNames`: an event names its sender and recipients in the later of its own epoch and the active one, or by their IDs if that is not held. Ephemeral events had the same mistake.
- **What failed.** The first test paused the recipient, as the report did, and passed without the fix: in virtual time the relay activated before the message arrived. It now gives the sender a fast clock.
- **Test.** `meshtest.TestLateRelayNamesAccountsInTheEpochOfTheirEvent`, which fails without the fix.
