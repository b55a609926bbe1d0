# Relays behind one router could not deliver to each other

- **Found by** an independent test of networks and addresses.
- **Symptom.** Behind a router without hairpinning, messages from the relay with the forwarded port to the one with a tunnel failed.
- **Cause.** The client answered on a direct path that had never worked. Only probes tried its gateway, and acknowledgements are never probed.
- **Fix.** After four direct flushes that the peer has not followed, the client answers through its gateway. Probes, and one empty packet in 32 flushes, go on trying the direct path.
- **Cost.** Those answers take one more hop, and use the gateway's transit budget. Not measured.
- **Test.** `scenarios/relays-behind-one-router-cannot-deliver`, which fails at 748df51. It now checks the link's state too, because a detour through a relay without accounts would hide the bug.
