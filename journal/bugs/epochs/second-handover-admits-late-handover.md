# A second handover admitted an abandoned one

- **Found by** an independent test of the fix of [late handovers](late-handover-strands-restarted-relay.md).
- **Symptom.** An abandoned handover could still be published after a later handover. Relays that restarted followed it, and rejected the real successors.
- **Cause.** Once the keys were replaced, it no longer counted as a handover, and was stored as an ordinary epoch. After a restart it was read first.
- **Fix.** A second handover by one generation of keys is a conflict, from a publisher or a peer.
- **Cost.** Once a relay knows a handover, the same keys cannot correct it with another.
- **Test.** `meshtest/timing.TestLateHandoverStrandsNoRestartedRelay`, which fails at 748df51.
