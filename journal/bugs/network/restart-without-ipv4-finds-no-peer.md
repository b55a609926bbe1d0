# A relay that restarted without IPv4 found no peer

- **Found by** a review of [the earlier fix](ipv6-only-restart-depends-on-bootstrap.md), and reproduced.
- **Symptom.** A dual-stack relay lost its IPv4 address while it was stopped. It had no peer 50 s after its start, although four dual-stack former peers ran.
- **Cause.** `endpoints.json` got IPv6 endpoints only while IPv4 did not work.
- **Fix.** It always has those of the remembered peers, in the new member `ipv6_endpoints`. A start without an IPv4 address dials them too. Other starts do not, because a relay that its first peer sees on IPv6 can take a gateway.
- **Cost and limits.** The file is larger, and earlier versions ignore the member. A dead IPv4 address needed [another fix](restart-with-dead-ipv4-finds-no-peer.md). The first start after an upgrade needs a bootstrap relay with IPv6, and no fix is possible: no file has an endpoint that it can reach.
- **Test.** `scenarios/restart-without-ipv4-finds-no-peer`, which fails without the fix.
