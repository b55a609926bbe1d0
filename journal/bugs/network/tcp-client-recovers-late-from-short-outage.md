# A relay without UDP recovered late from a short outage

- **Found by** an independent test of the fixes for paths and gateways.
- **Symptom.** After an outage of 11.5 s, such a relay had no peer for 24 to 71 s.
- **Cause.** A link over TCP moved to UDP if this relay had initiated the link. In a simultaneous open a gateway initiates on the client's connection, and then sent UDP to a TCP source port.
- **Fix.** The direction of the connection decides, not that of the link. The same tester found that the [fallback to TCP](udp-blocked-later-isolates-relay.md) had slowed recovery from a network-wide outage from 1.5 to 11 s, so every second probe of a link that has moved to TCP now tries UDP again. In 1 of 4 runs a relay then stayed in its tunnel, where nothing tried UDP, so it now sends a peer a hello every 5 s. In 5 of 16 runs the only public relay took its own UDP for lost, and refused every tunnel; a relay now grants one to a peer that has dialled it over TCP.
- **Cost.** A relay without UDP sends a hello every 5 s, and half the probes of a link that moved to TCP are lost while UDP stays blocked.
- **Test.** `scenarios/tcp-client-recovers-late-from-short-outage`, which fails at 748df51, and `scenarios/network-wide-outage-recovers`.
