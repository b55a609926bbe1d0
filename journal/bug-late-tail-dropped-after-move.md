# Late tail dropped after move

Records that turn up after `accept-data-loss` are dropped if their account has moved.

- **Found by** an independent test of the operator’s tools.
- **Symptom.** A late tail's messages are discarded if their account has moved since accept-data-loss. Expected: they join the mailbox (D13). CONTROL=1 omits the move.
- **Cause**, from reading. internal/delivery/dataloss.go:100 discards events of an account that is not active. Probably also after `rebalance`, and for revocations (not run).
- **Fix.** None; the bug is open.
- **Test.** `scenarios/late-tail-dropped-after-move`, an expected failure.
