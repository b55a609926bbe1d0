# The release of a tunnel made links time out

**Found by** packet traces of 60 runs of `TestForwardedAndMappedPortsAreReachedDirectlyAndOutlastIdleMappings`. In two, a link carried nothing for 10 s and timed out, which failed one of them.

**Cause.** A gateway stopped forwarding as soon as its client released it, although peers might know no other path. The client's new advertisement could not reach two kinds of peer:
one whose handshake it had answered but not yet confirmed, and one that had left its own gateway at the same time, as all clients of a paused gateway do.

**Fix.** For 10 s after a release, the gateway still passes link packets to its former client, which accepts them. No handshake starts that way, and the former client does not count against `max_tunnels`.

**Cost.** Those packets count against the gateway's transit budget. A gateway of an earlier version still stops at once. Two clients whose only path was a gateway that has died still have to dial again.

**Test.** `TestHandshakeSurvivesTheReleaseOfATunnel` and `TestLinkSurvivesWhenBothEndsReleaseAPausedGateway`.
