# With two relays left, every reboot waited for the third

- **Found by** an independent test of the core.
- **Symptom.** Each reboot needed `accept-data-loss`, and gave every account a `data_loss` event.
- **Cause.** A failed replica stayed named until another replaced it, which needs a third relay.
- **Fix.** A run that began with a data loss drops the named relays that have been absent throughout, if too few are left to confirm a change. A first version waited 10 s, which an independent test of the fix defeated with a restart. The cost is that the dropped relay, should it return after all, is a newcomer: it cannot take over while the only named relay is down. The first wait remains, as in `scenarios/start-waits-for-departed-relays`: dropping one of two relays on silence alone would leave each later change of replicas on one disk.
- **Test.** `meshtest.TestDepartedRelayNeedsAtMostOneAcceptedLoss`.
