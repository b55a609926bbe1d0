# An IPv6-only relay without UDP was isolated once its bootstrap relay stopped

- **Found by** an independent test of the connectors.
- **Symptom.** 75 s after the bootstrap relay's end it had no peer, although three dual-stack peers ran. One that started without UDP got no tunnel at all.
- **Cause.** The fallback to TCP presumed IPv4. It dialled a gateway's IPv4 endpoint, and tested the return of UDP only there. Timeouts and the end of a link erased a peer's IPv6 endpoint. A peer advertised its IPv4 endpoint, which a gateway needs, only once UDP had worked over IPv6.
- **Fix.** `stream_family.go` chooses the family by the machine's addresses, the latest unanswered request and what has worked before. Snapshot downloads and tests of UDP follow it. A relay without a gateway also dials the IPv6 endpoints of up to 1,024 former peers. TCP over IPv6 makes a peer advertise its IPv4 endpoint.
- **Cost and limits.** A machine with addresses in both families, of which one has no route, can lose 2 s on a request in that one. The IPv6 endpoints are not stored, so a start still needs a bootstrap relay with IPv6.
- **Failed attempts.** The choice of family alone failed 1 of 2 runs, probably because the other links had timed out before the fallback. After a return to UDP without a handshake, the relay knew no endpoint of its own and released its gateway in 3 of 8 runs; `needsTunnel` now covers that.
- **Test.** `scenarios/ipv6-only-tcp-relay-depends-on-bootstrap` and `scenarios/ipv6-only-relay-starts-without-udp`, which fail without the fix.
