# A relay that started without UDP stayed on TCP

- **Found by** an independent test of the fixes for paths and gateways.
- **Symptom.** A relay that started during an outage of its UDP still used its tunnel over TCP 150 s after the outage.
- **Cause.** Only a new handshake tried UDP, and a small network makes none. The periodic hello covered only a family that had worked before.
- **Fix.** Every relay on TCP sends that hello, which costs it one small datagram in 5 s.
- **Test.** `scenarios/started-without-udp-stays-on-tcp`, which fails at 748df51.
