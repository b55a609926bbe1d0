# A gateway that could not forward was never replaced

- **Found by** an independent test of networks and addresses.
- **Symptom.** A relay without UDP kept a gateway that was cut off from all other relays. It was ready, and none of its messages arrived.
- **Cause.** Only the silence of the gateway's own link started a search.
- **Fix.** The gateway also counts as failed when a peer that has no other path times out and nothing authenticated has come through for 10 s. The client then dials over TCP too, and keeps the old gateway until another grants a tunnel. That covers a gateway that drops datagrams on purpose. Clients with working UDP do not apply the rule: little comes through their gateway, so every dead peer would replace it.
- **Cost.** A quiet client without UDP can leave a healthy gateway because one peer has died. Not measured.
- **Test.** `scenarios/cut-off-gateway-is-never-replaced`, which fails at 748df51.
