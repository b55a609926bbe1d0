# Settlement misses returned relay

`unknown` can stay unsettled although the recipient's relay returns within the hour.

- **Found by** an independent test.
- **Symptom.** An unknown outcome must be settled if the recipient's relay is reachable within retention (an hour by default). Trigger: messages to RECIPIENT_COUNT accounts of a stopped relay fail as unknown. That relay returns at 70% of retention, and stays. Expected: each unknown outcome gets a settled event. Got: many get none, because the next cancel request is due after retention has ended. CONTROL=1 starts the relay at 10% of retention. message_timeout is 5 s and retention 120 s, instead of 270 s and 1 h.
- **Cause**, from reading. `delivery/settlement.go:51`, `scheduler.go:174`
- **Fix.** A cancel request is due at the end of `retention`, and two more follow.
- **Cost and limits.** Three more requests for each dead pair. A relay that is reachable only between two requests is still missed, and `failed_messages` still ends settlements.
- **Test.** `scenarios/settlement-misses-returned-relay`.
