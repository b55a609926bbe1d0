# An IPv6-only relay behind a filter of long datagrams never got a tunnel

- **Found by** an independent test of the connectors.
- **Symptom.** The relay was not ready and received messages minutes late. `status` said that no UDP datagram had arrived.
- **Cause.** It asked for a tunnel over TCP at its peers' IPv4 endpoints. Short handshakes over UDP succeeded, so none went over TCP to the IPv6 bootstrap endpoint. `status` looked only at the IPv4 filter.
- **Fix and cost.** As for [the relay without UDP](ipv6-only-tcp-relay-depends-on-bootstrap.md). `status` names a filter of either family.
- **Test.** `scenarios/ipv6-only-relay-behind-size-filter`, which fails without the fix.
