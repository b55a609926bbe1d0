# A relay went on advertising its old address

- **Found by** an independent test of networks and addresses.
- **Symptom.** Two relays with forwarded ports never linked again after their routers' addresses had changed.
- **Cause.** The observed address changed only in outbound handshakes, and links that follow a new address make none.
- **Fix.** A peer that follows a link to a new address reports it in a new link frame, which older relays ignore. The relay adopts an address that most of its recently used outbound links report. Counting each report as a vote was rejected, since one peer could repeat it; so was the address from a dial-back, which is one peer's word and up to 10 minutes late.
- **Cost.** The link protocol has a new frame, which each peer sends when the address changes. Its traffic was not measured.
- **Test.** `scenarios/changed-address-stays-advertised`, which fails at 748df51. It now checks the advertised endpoint too, because a detour through a relay without accounts would hide the bug.
