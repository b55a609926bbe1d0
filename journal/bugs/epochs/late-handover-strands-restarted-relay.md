# A late key handover stranded restarted relays

- **Found by** an independent test of the operator's tools.
- **Symptom.** The publishers skipped a handover that lacked a signature, published the next epoch, and then completed and published the handover. Every relay that restarted rejected the active epoch.
- **Cause.** A relay accepted a handover below a known manifest of the same keys, which made that manifest one of replaced keys.
- **Fix.** A relay refuses to publish such a handover. It still accepts one from a peer: refusing there too would let replaced keys keep a relay from ever learning of the handover. If both do enter the mesh, through two relays at once, a relay that has refused the epoch of most peers is not ready until the successors publish. A manifest of replaced keys no longer ends the reading of the saved ones.
- **Cost.** Publishers must sign a skipped handover again. If both manifests enter the mesh, some relays are not ready until the successors publish.
- **Test.** `meshtest/timing.TestLateHandoverStrandsNoRestartedRelay`, which fails at 748df51.
