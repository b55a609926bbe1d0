# A lost snapshot and one fast peer made a relay refuse every handle

- **Found by** an independent test of [the fix for slow clocks](slow-clock-resolves-passed-handle.md), which caused it. No release has it.
- **Symptom.** Relays with right clocks gave 503 for every handle after a peer had activated epoch 3 early, until epoch 2, whose snapshot was lost, fell due.
- **Cause.** Every epoch up to the one that half of the peers had activated counted as theirs, and nobody could compare the skipped one.
- **Fix.** Only the epochs that half and most of them have reached count. It has no cost.
- **Test.** `scenarios/lost-epoch-and-fast-peer-refuse-all-handles`.
