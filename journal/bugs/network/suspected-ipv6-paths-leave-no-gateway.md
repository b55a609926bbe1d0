# An IPv6-only relay took no new gateway for 10 s

**Found by** the set-up of `new-shard-of-ipv6-only-relay-finds-no-peer`, in 4 of 120 runs: the relay's gateway, which was also its primary, was killed,
and its sends got 503 after 12 s.

**Wrong guess.** 70 runs of e78fea87 had passed, so dormant links were suspected. The test below fails on e78fea87 too.

**Cause.** A link that a peer has dialled through the gateway moves to the peer's IPv6 endpoint. Two timeouts before that has worked mark the endpoint as
suspected, and only a new advertisement clears the mark. (The scenario's interfaces are a second old then, so its first neighbour solicitations are probably lost.) `chooseGateway`
skipped such peers. If all were suspected, the relay had no candidate until its links ended and it dialled their IPv6 endpoints again.
In 72 runs, all 4 failures were among the 19 in which only the gateway's link used IPv6.

**Fix.** A suspicion ranks a candidate, and no longer excludes it. The preference for IPv6 of a relay without UDP is now the same rule.

**Test.** `TestIPv6OnlyClientTakesAGatewayOnASuspectedPath`. With real processes, 72 of 72 runs then delivered within 2 to 5 s, again 19 of them with that one IPv6 link.
