# A relay that `accept-data-loss` gave up cannot take over when it returns

- **Found by** an independent test of [the fix that drops such relays](reboot-waits-for-retired-third-relay.md), which caused it.
- **Symptom.** In a network of three, the given-up primary returns while the other peer is down. Sends get 503 and the late tail is not shown until that peer returns.
- **Cause.** The returned relay is a newcomer, and no named relay is there to confirm it.
- **Fix.** None. The earlier fix stays, because its bug was worse: every reboot needed the operator and gave every account `data_loss`. Letting the newcomer confirm itself was rejected without a trial: a backup from after the drop names only the absent peer, so its restore would serve that peer's old log. The cost is this outage.
- **Test.** `scenarios/given-up-relay-cannot-replace-last-replica` is an expected failure.
