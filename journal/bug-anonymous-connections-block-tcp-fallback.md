# Anonymous connections block tcp fallback

Anonymous connections keep relays without UDP from joining.

- **Found by** an independent test.
- **Symptom.** Trigger: one host without any relay key holds 24 TLS connections with the ALPN name hypermesh-datagrams/1 to the bootstrap relay, and sends an empty datagram (2 bytes) on each every 5 s. A new relay without UDP then starts. Expected: that relay joins over TLS within about 10 s (docs/transport.md). Got: it has no peer for as long as the connections stay open. CONTROL=1 opens no connection.
- **Cause**, from reading. `internal/tcpcarrier/carrier.go:92` gives out its 24 slots before any link is authenticated, with no limit for each address and no eviction. `:114` renews the deadline for any datagram, an empty one included.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/anonymous-connections-block-tcp-fallback`, an expected failure.
