# A peer answered on a closed TCP connection

**Found by** `TestForwardedAndMappedPortsAreReachedDirectlyAndOutlastIdleMappings`, which failed now and then with "1 links timed out". Packet traces of 60 runs showed this cause
and [another](released-tunnel-loses-links.md). A relay without UDP lost a link 26 s after its start.

**Cause.** The relay opened the link over TCP just before it got a gateway, and then sent only through the gateway. The peer closed the connection after 15 s without input,
but kept it as the direct path for 25 s, the lifetime of a UDP mapping. If it sent only acknowledgements, no timeout told it that they were lost.

**Fix.** An accepted TCP connection is a fresh direct path for 10 s after its last datagram. That lifetime derives from the carrier's idle timeout.

**Cost.** None: the peer uses the gateway 5 s before the connection closes.

**Test.** `TestPeerLeavesAnIdleTCPConnectionBeforeItCloses`. The simulator had hidden the bug, because its connections never closed. They do now.
