# The Go client ignored a lifted rate limit

- **Found by** an independent test of the clients and connectors.
- **Symptom.** After one 429, a `Sender` attempted no message of that pair for up to an hour. `Account.Send` slept through its timeout.
- **Cause.** Both obeyed `retry_after_ms` in full, although an operator can lift the limit earlier.
- **Fix.** Every retry delay of the client is at most about 10 s, as in the console. A limited pair therefore resends its queue that often.
- **Cost.** While a limit lasts, each limited pair resends its queue about every 10 s. The load on the relay was not measured.
- **Test.** `TestSenderSendsOnceARateLimitIsLifted`, which fails without the fix.
