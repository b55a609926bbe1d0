# A restart refilled `messages_per_hour`

- **Found by** a review of the abuse controls.
- **Symptom.** An account with a limit of 4 got 202 for a fifth message within seconds, after restarts and a `rebalance`. The manual has no such exception.
- **Cause.** The token bucket existed only in memory, and started full.
- **Fix.** A start and an import charge the account's messages of the last hour, which the log already has for their idempotency keys. No record is added.
- **Cost.** They read the history of the limited accounts once. Messages from before the limit was set count too, and the refill since a burst is lost. The age is by the calendar clock, so a clock that jumps an hour ahead still refills the budget.
- **Test.** `meshtest.TestRestartsAndARebalanceRefillNoHourlyLimit`, which fails without the fix, and `TestRestartChargesTheLastHoursMessagesToTheLimit`.
