# An upgraded recipient repeated a send that an earlier release had forwarded without saving

- **Found by** an independent test of the fix of [periodic keys](../deduplication/periodic-key-is-dropped-indefinitely.md).
- **Symptom.** The sender crashed before its commit, and returned after more than `retention` or with a wrong clock. The repeated key gave a second copy.
- **Cause.** Two sends whose calendar times were over `retention` apart counted as two messages unless the sender had flagged a loss, which an earlier release cannot do.
- **Fix.** Such a match fails as `forgotten` until the recipient has known the sender's new incarnation for `retention`. The refusal starts that period, so a periodic key arrives again. That holds for a sender that returns upgraded too, and a `retry` of such a failure stays refused. The stored ID says that an earlier release sent it.
- **Failed attempt.** Trusting an upgraded sender's calendar time spared periodic keys, but repeated the send if that relay had been down for over `retention`.
- **Rejected.** The sender could flag its sends after an earlier release's crash. But that release may have restarted cleanly or exported the account since, and records neither the crash nor the loss.
- **Cost.** The recipient cannot tell this loss from a clean restart or an upgrade. After one, a message with the expired key and the content of the pair's last one gets `forgotten` for about a `retention` from the new incarnation's first request, unless that is [over a `retention` after its start](idle-pair-forgets-key-long-after-upgrade.md). 748df51 reported it as `delivered` without an arrival.
- **Test.** `scenarios/upgrade-earlier-sender-repeats-key` and `scenarios/upgrade-after-long-outage-repeats-key`. `scenarios/upgrade-expired-key-is-forgotten`, an expected failure, shows the cost.
