# Rebalance answers 401

During `rebalance`, queued sends get 401 instead of 503.

- **Found by** an independent test.
- **Symptom.** Sends with a valid token get 401 while "rebalance" moves their account. Trigger: accounts send bursts of 16 kB messages on send streams, at a round trip of 80 ms, during "rebalance". CONTROL=1 omits the rebalance. Expected: "its clients get 503 and retry ... Keys, tokens and cursors stay valid". Got: sends that wait in front of the log get 401 unauthorized, which is permanent, so no client repeats them.
- **Cause**, from reading. internal/delivery/submit.go:136 answers queued submissions with errUnauthorized, bypassing sessions.refuseAccount.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/rebalance-answers-401`, an expected failure.
