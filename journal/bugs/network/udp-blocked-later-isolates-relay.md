# A running relay never fell back to TCP

- **Found by** an independent test of networks and addresses.
- **Symptom.** When a firewall began to drop its UDP, a relay lost all peers until it was restarted. One that lost only IPv4 took no gateway.
- **Cause.** The families in which UDP works were recorded once, and never cleared.
- **Fix.** A family is cleared when a handshake or four probes time out and no peer has answered in it for 10 s. That is the state of a relay that starts without it. Its links move to the gateway only once a tunnel is granted, so that UDP wins the race at the end of a plain outage. The machine's addresses are read again with each dial-back. The cost is TCP connection attempts during an outage. A test network's `blocked` and `loss` now apply to that fallback too, or it would cross their partitions. A relay with `advertise` still takes no gateway; it is not ready, and says that it reaches no peer.
- **Test.** `scenarios/udp-blocked-later-isolates-relay` and `scenarios/ipv4-lost-later-takes-no-gateway`, which fail at 748df51.
