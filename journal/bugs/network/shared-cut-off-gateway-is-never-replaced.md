# A cut-off gateway with two clients was never replaced

- **Found by** an independent test of the fix of [cut-off gateways](cut-off-gateway-is-never-replaced.md).
- **Symptom.** Both clients stayed with a gateway that reached only them.
- **Cause.** Each one's datagrams counted for the other as proof that the gateway forwards.
- **Fix.** Datagrams of the gateway's own clients no longer count. For a gateway that reaches part of the network, a client without UDP repeats some unanswered handshakes over TCP, and moves to a peer that answers only there. A client that reaches both sides of a partition then alternates between them, at most every 30 s.
- **Cost.** A client without UDP makes up to one more TCP dial in 5 s, and can change its gateway every 30 s in a partition.
- **Test.** `scenarios/shared-cut-off-gateway-is-never-replaced` and `scenarios/gateway-on-small-side-of-partition`, which fail at 748df51.
