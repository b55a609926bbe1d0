# Relays behind one router cannot deliver

Relays behind one router can fail to deliver to each other.

- **Found by** an independent test.
- **Symptom.** Trigger: two relays share a home router without hairpinning, which forwards port 7400 to the first. The three public relays host no account. Expected: "A relay behind NAT ... needs no configuration" (docs/transport.md), so the two reach each other through the second's gateway. Got: both are ready with no problem, and messages from the first to the second are not delivered. CONTROL=1 gives each relay its own router.
- **Cause**, from reading. `choosePath` (`internal/transport/path.go:79-80`) uses the own gateway only while `probeCount` is odd. Acknowledgements and receipts are never probed, so they take a direct path that has never worked, although the peer's packets come through the gateway.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/relays-behind-one-router-cannot-deliver`, an expected failure.
