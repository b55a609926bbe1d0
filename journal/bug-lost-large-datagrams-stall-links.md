# A network that drops long UDP datagrams stalls a relay's links

- **Found by** an independent test of the fixes for paths, as a lead. 748df51 has it too.
- **Symptom.** Behind a filter that drops UDP datagrams of over 600 bytes, a relay is ready and has peers, but long messages to it wait until they fail with a notice.
- **Cause.** Any authenticated datagram counts as proof that UDP works, and handshakes, pings and acknowledgements are short.
- **Fix.** None; the bug is open, and no attempt was made. Padding the handshake, as QUIC does, changes the wire format, since relays refuse an initiation of another size. The alternative is to mark a family as lost when retransmissions make no progress, and to ignore short datagrams until a full-size one has passed each way.
- **Test.** `scenarios/lost-large-datagrams-stall-links`, an expected failure.
