# Redirect strands delivered messages

`export --redirect` while the first destination is down strands delivered messages there.

- **Found by** an independent test.
- **Symptom.** A redirected move strands messages that were reported as delivered. Trigger: export an account to relay 1, which imports it and receives a message; relay 1 is killed; export again with --redirect to relay 2 and import there; relay 1 returns. CONTROL=1 leaves relay 1 running. Expected: the redirect is refused, or the account's one home has every delivered message, once and in order. Got: the message stays on relay 1, and the new home never has it.
- **Cause**, from reading. Silence counts as "not imported": `relay/account_move.go:90`
- **Fix.** None; the bug is open.
- **Test.** `scenarios/redirect-strands-delivered-messages`, an expected failure.
