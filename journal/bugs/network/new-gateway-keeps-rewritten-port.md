# After its gateway's kill, a relay without UDP kept a rewritten port

- **Found by** runs of the NAT fault test on an overloaded machine, of which 30 of 80 had link timeouts after a gateway's kill.
- **Symptom.** If the gateway's router had rewritten a public peer's source port, the client's link to that peer timed out, and a message took up to 11.5 s.
- **Cause.** The client knew the peer only by that port. [The earlier fix](translated-port-is-advertised.md) tried the advertised one only if it was configured or forwarded, and a public relay advertised none.
- **Fix.** A relay advertises its endpoint if peers observe one of its machine's own. Every second probe through a gateway goes there. The message then took 1.3 to 4.5 s in 16 runs, in which three of four peers refused to be the gateway.
- **Cost and limits.** One more frame on the first links after a start. A peer of an earlier version still advertises none. The 80 overloaded runs were not repeated, so some of their timeouts may have another cause.
- **Test.** `scenarios/new-gateway-keeps-rewritten-port`, which fails without the fix.
