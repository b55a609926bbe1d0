# Relays beyond the tunnel limit were ready but cut off

- **Found by** an independent test of networks and addresses.
- **Symptom.** With more relays behind NAT than the only public relay had tunnels, those without one said that they were ready, and half of all messages did not arrive.
- **Cause.** They could not link to each other, and the public relay hosted no account, so it was never a first hop.
- **Fix.** That of [relays without accounts](one-blocked-pair-is-not-routed-around.md).
- **Cost.** The public relay forwards these messages, and a pair's first one arrives only by a retry. The delay was not measured.
- **Test.** `scenarios/relays-beyond-max-tunnels-deliver`, which fails at 748df51.
