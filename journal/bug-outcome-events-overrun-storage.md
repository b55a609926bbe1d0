# Outcome events overrun storage

Senders to dead recipients make their relay's other accounts get 429.

- **Found by** an independent test.
- **Symptom.** A dead recipient must cause no refusal for the other accounts of its senders' relay. Trigger: three accounts send small messages to accounts of a stopped relay until their shares are full, and acknowledge nothing. The messages fail, and the relay returns, which adds failed and settled events that no limit checks. Expected: an account that holds nothing can still send and receive (docs/accounts.md, "Shares of the storage"). Got: every account of that relay gets 429, and messages for them fail with mailbox_full. CONTROL=1 leaves the recipients' relay running. replica.max_log_bytes is LOG_BYTES and message_timeout is TIMEOUT seconds.
- **Cause**, from reading. `delivery/outcome.go:12`, `storage.go:40`
- **Fix.** None; the bug is open.
- **Test.** `scenarios/outcome-events-overrun-storage`, an expected failure.
