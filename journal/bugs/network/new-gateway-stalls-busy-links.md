# Busy links stalled after a change of gateway

**Found by** `TestRelaysWithEveryKindOfAccessDeliverEverything`, when an unrelated change shifted the simulator's schedule. A relay without UDP had a new gateway 1.5 s after its
gateway was killed, but saved and received nothing for 10 s. Relays without IPv4 had the same fault.

**Cause.** The advertisement of the new gateway is a frame in each link's ordered stream, behind the segments that the dead gateway had lost. The peer sent its acknowledgements
to the dead gateway, and without one the client repeats only its oldest segment. So every link that had lost two segments stalled until it timed out.

**Fix.** A probe, or a packet that leaves a gap, is also acknowledged through the gateway that it came from, if that is not the advertised one.
Sending only there was rejected: a gateway behind a router can send from an endpoint that others cannot reach.

**Cost.** One more datagram for each such packet.

**Test.** `TestBusyLinkSurvivesTheLossOfAGateway`, and with whole relays `TestLossOfAGatewayDelaysItsClientsBriefly`. In 4 of 24 seeds, the slowest message between live relays took 10.7 to 15.6 s.
In those it now takes 1.0 to 2.1 s.
