# Changed address stays advertised

A relay behind a router can go on advertising its old address.

- **Found by** an independent test.
- **Symptom.** Trigger: two relays have a forwarded port on routers that give outbound datagrams other ports. Neither sets advertise. Both routers get a new public address. The four public relays host no account. Expected: "A changed IP address needs no action" (docs/operating.md), so the two link again. Got: both go on advertising the old address, never link again, and messages between them fail. CONTROL=1 changes the addresses of routers that preserve the source port.
- **Cause**, from reading. `internal/transport/advertisement.go:131` combines the voted address with the dial-back's port, and `:177` sends that as `advertisesConfigured`, which peers prefer to the source (`:56`). The vote changes only in successful outbound handshakes (`session.go:188`), of which it needs up to five, and links that follow the new address make none. The address in the dial-back's result is discarded.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/changed-address-stays-advertised`, an expected failure.
