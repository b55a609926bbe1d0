# An upgraded recipient repeated a send that an earlier release had forwarded without saving

- **Found by** an independent test of the fix of [periodic keys](bug-periodic-key-is-dropped-indefinitely.md).
- **Symptom.** The sender crashed before its commit, and returned after more than `retention` or with a wrong clock. The repeated key gave a second copy.
- **Cause.** Two sends whose calendar times were over `retention` apart counted as two messages unless the sender had flagged a loss, which an earlier release cannot do.
- **Fix.** Such a match fails as `forgotten` until the recipient has known the sender's new incarnation for `retention`. The refusal starts that period, so a periodic key arrives again. An upgraded sender's calendar time counts if the recipient's agrees.
- **Rejected.** Refusing an upgraded sender too would fail a periodic key after every plain upgrade. So a relay that loses a send under an earlier release, stays down for over `retention` and returns upgraded is taken to have let the key expire.
- **Cost.** The recipient cannot tell this loss from a clean restart. After one, a sender of an earlier release that reuses the expired key of its last message gets `forgotten` for about a `retention`.
- **Test.** `scenarios/upgrade-earlier-sender-repeats-key`. `scenarios/upgrade-after-long-outage-repeats-key` is an expected failure.
