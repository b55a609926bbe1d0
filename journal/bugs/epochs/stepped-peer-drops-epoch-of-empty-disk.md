# A peer's stepped clock dropped the epoch of a relay with an empty disk

- **Found by** an independent test of [the fix for dropped epochs](clock-step-drops-retained-epoch.md).
- **Symptom.** A restored message stayed at `epoch_unavailable` and blocked its pair, although all four peers held its epoch.
- **Cause.** Only epochs from the saved state were pinned, and a relay with an empty data directory has none.
- **Fix.** The pin depends on the time since the start, wherever the manifest came from.
- **Cost.** In its first 5 minutes, a relay with an empty disk can download and load expired epochs. Not measured.
- **Test.** `meshtest/timing.TestOnePeersClockMakesNoRelayDropTheEpochOfAWaitingMessage`, which fails without the fix.
