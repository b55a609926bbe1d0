# Unknown never settled behind auto retry

`unknown` is never settled behind a waiting `auto_retry` message.

- **Found by** an independent test.
- **Symptom.** An `unknown` failure is never settled if an earlier auto_retry message waits for a full mailbox, with no fault at all. Trigger: the recipient's stranger_quota is reached. The sender sends one message with auto_retry and one without. Both fail as `unknown`. The recipient acknowledges after more than `retention`. Both relays are up and linked throughout. Expected: a `settled` event for the second message: "unknown gets a settled event if the recipient's relay is reachable within an hour". Got: none, and its status and retry get 404. To be quick it sets message_timeout to 10 s and retention to 30 s. CONTROL=1 leaves out auto_retry.
- **Cause**, from reading. `countCancellable` (internal/delivery/autoretry.go:37) allows no cancel request behind a pending message, which can be overdue for 7 days. `expireOutbox` (internal/delivery/outbox.go) drops the unsettled one after `retention`, with no event.
- **Fix.** After `retention`, only three unanswered cancel requests end a settlement.
- **Cost and limits.** `settled` still waits for the overdue message's outcome, and the failed message is kept until then.
- **Test.** `scenarios/unknown-never-settled-behind-auto-retry` and `TestUnknownOutcomeBehindAnOverdueMessageIsSettledAfterRetention`.
