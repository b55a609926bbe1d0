# Cut off gateway is never replaced

A gateway that is cut off is never replaced.

- **Found by** an independent test.
- **Symptom.** Trigger: the gateway of a relay without UDP is cut off from every relay but that client. The client can still reach five other gateways. Expected: the client takes another gateway, and messages between it and the other relays are delivered. Got: it keeps the gateway and reports ready with no problem, and no message to or from it is delivered. CONTROL=1 cuts the gateway off from the client too.
- **Cause**, from reading. `internal/transport/tunnel.go:62` looks for another gateway only if the gateway's own link is silent. While it is not, `dialer.go:213` sends every handshake through it, and never over TCP.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/cut-off-gateway-is-never-replaced`, an expected failure.
