# A data loss that was accepted in an outdated epoch gave a false "no"

- **Found by** an independent check of a client record.
- **Symptom.** A sender got `settled` with `no` for a message that the recipient had read before its relay was restored.
- **Cause.** The gap ended with the epoch that was active when the loss was reported. A restored relay starts in its backup's epoch, and the lost records were from a later one. Before any epoch was active, there was no gap at all.
- **Fix.** The gap is open, and covers every message, from the loss until the relay has caught up with its peers. It then ends with the newest published epoch, because a sender can activate that first. The open state is in the log and in exports, so a restart or a move keeps it.
- **Cost.** If an epoch is announced at that time, `forgotten` replaces `no` for one more epoch. An open gaps record has one more byte, which earlier versions refuse.
- **Test.** `meshtest.TestDataLossInAnOutdatedEpochDeniesNothingOfTheNetworksEpoch`.
