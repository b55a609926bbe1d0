# A relay with a conflicting manifest said that it was ready

- **Found by** a reading of the epoch manager.
- **Symptom.** After a publisher had signed one number twice, the relay with the other manifest could receive nothing, and passed `/readyz`.
- **Cause.** The survey of peers compared epochs by number alone.
- **Fix.** A relay is not ready while most surveyed peers have adopted an epoch, no older than its own, whose manifest it has refused. The split itself lasts until the next epoch: a majority of the publishers must break their ledgers' rule to cause it, and messages across it fail with their notice. Ending it sooner would need two epochs with one number in the log and the overlay.
- **Cost.** That relay fails `/readyz` until the next epoch, so a load balancer can withdraw it.
- **Test.** `meshtest/timing.TestRelayWithAnotherManifestThanItsPeersIsNotReadyUntilTheNextEpoch`, whose script failed at 748df51.
