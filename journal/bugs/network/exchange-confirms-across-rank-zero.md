# An exchange confirmed a gap across rank 0

- **Found by** seed 1035 of `TestRingConvergesAfterRandomFaultsAndSuccessions`.
- **Symptom.** After a restart, the account with the last rank took the one with rank 1 for its neighbour, although the same peer hosted rank 0.
- **Cause.** A reply has the accounts within a reach of each listed rank, and that reach does not wrap around. The rules that confirm a short gap after a restart measured it around the ring.
- **Fix.** Both rules use `measureListedGap`, so that one slot sends a link request.
- **Test.** That seed now always runs, and fails without the fix. It was found and checked in simulation only.
