# Peers took a translated port for one that they could dial

**Found by** packet traces of `TestForwardedAndMappedPortsAreReachedDirectlyAndOutlastIdleMappings`. In 7 of 120 passing runs, links timed out outside the period in which it counts them. The third cause showed in 2 of 80 more runs, on an overloaded machine.

**Causes.**

- A relay behind a symmetric NAT advertised its forwarded port only while another port led the vote of its peers' observations. Peers that dial the forwarded port observe that one.
  Once it led, the other peers were left with a port that was open only to the relay's former gateway.
- When a relay behind a forwarded port and a public relay dial each other at once, the router rewrites the public relay's source port.
  If that relay became the gateway, as after a restart, its client advertised the rewritten port.
- A relay without UDP or IPv4 never tried a peer's forwarded port, although the source port that its former gateway had reported is closed to a new one.

**Fix.** A relay behind a router keeps advertising its forwarded port once peers have observed several ports. A gateway with a public address names its endpoint in the grant, and the client advertises that port.
Every second probe through a gateway goes to the forwarded port.

**Cost.** A grant is longer by one endpoint. Earlier versions ignore it, and send none. Other links to a rewritten port still depend on the router's state for it.

**Test.** `TestForwardedPortOfASymmetricNATIsAdvertisedWhenItLeadsTheVote`, `TestClientAdvertisesItsGatewayWhenItsRouterRewritesTheSourcePort` and `TestProbeThroughANewGatewayTriesTheForwardedPort`.
