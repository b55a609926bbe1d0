# Late handover strands restarted relay

A key handover that is published after a later epoch strands restarted relays.

- **Found by** an independent test of the operator’s tools.
- **Symptom.** A handover that is published after a later epoch of the same keys makes every restarted relay reject the active epoch. Trigger: the handover (epoch 2) lacks its second signature, so the publishers skip it as docs/publishing.md describes (--previous epoch-1.json --number 3). The handover is then co-signed and published, and one relay restarts. Expected: `epoch publish` refuses the handover, or the restarted relay returns to epoch 3 and receives messages. CONTROL=1 does not publish the handover.
- **Cause**, from reading. internal/epoch/manager.go:153,170 accept a handover below an accepted manifest of the same key generation. trust.go verifyManifest then rejects the active epoch with ErrRetiredKeys, from the saved state and from peers.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/late-handover-strands-restarted-relay`, an expected failure.
