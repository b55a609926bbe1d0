# Udp blocked later isolates relay

A running relay whose UDP is blocked never falls back to TCP.

- **Found by** an independent test.
- **Symptom.** Trigger: a firewall starts to drop all UDP of a running relay. TCP stays open. Expected: after about 6 s without an answer the relay uses a gateway over TLS (docs/transport.md). Got: it never tries TCP, has 0 peers and refuses sends until it is restarted. CONTROL=1 applies the same firewall before the relay starts.
- **Cause**, from reading. `usesStreams` (`internal/transport/tunnel.go:162`) requires `workingFamilies == 0`. `path.go:107` sets those bits, and nothing clears them.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/udp-blocked-later-isolates-relay`, an expected failure.
