# Discard races export

`account discard` can destroy the only copy when it queues behind another command.

- **Found by** an independent test.
- **Symptom.** "account discard" without --force deletes an account that no relay has imported. Trigger: while a slow "account import" of another account runs (from a pipe), "account export carol" and then "account discard carol" wait behind it. CONTROL=1 runs the same commands one after another. Expected: the discard is refused, because no other relay answers for carol. Got: it succeeds, and the export fails, so carol's keys and messages exist nowhere.
- **Cause**, from reading. internal/relay/account_move.go:193 skips the probe if the account is not retired before changeMutex is taken; :204 rechecks only the move counter.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/discard-races-export`, an expected failure.
