# A restart refunded the retries of `messages_per_hour`

- **Found by** an independent test of the fix of that limit.
- **Symptom.** With a limit of 5, one send and four retries, a restart allowed four more sends.
- **Cause.** A start counted distinct message IDs, but each retry is charged.
- **Fix.** The replay counts each send that a retry replaced. One that compaction has removed is still refunded. It costs one lookup for each replayed send, which was not measured.
- **Test.** `meshtest.TestRestartRefundsNoRetry`.
