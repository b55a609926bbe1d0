# A relay that restarted with a dead IPv4 address found no peer

- **Found by** a developer, as the limit of [the earlier fix](restart-without-ipv4-finds-no-peer.md), and by an independent test with a container bridge's address.
- **Symptom.** It had no peer after 90 s, although it remembered four working IPv6 endpoints.
- **Cause.** Any local IPv4 address counted as working IPv4.
- **Fix.** Addresses no longer decide. A relay that has no peer after two rounds of dials also dials the remembered IPv6 endpoints.
- **Cost.** Such a start takes 3 s, also without an IPv4 address. A relay whose peers were all down can meet the first on IPv6, and then takes a gateway.
- **Test.** `scenarios/restart-with-dead-ipv4-finds-no-peer` and `scenarios/private-ipv4-hides-remembered-ipv6-endpoints`.
