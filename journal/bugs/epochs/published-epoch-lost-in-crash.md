# A crash lost an epoch that had been published

- **Found by** an independent test of the fixes for epochs.
- **Symptom.** If the relays were killed just after `epoch publish` had succeeded, the epoch never activated.
- **Cause.** Every relay, the first too, saves a new manifest after a random delay.
- **Fix.** The relay that takes a publication writes its manifests before it answers. If that write fails it still answers, since the manifest spreads.
- **Cost.** `epoch publish` waits for one more write to the relay's disk. Not measured.
- **Test.** `meshtest/timing.TestPublishedEpochOutlastsAKillOfEveryRelay`, which fails at 748df51.
