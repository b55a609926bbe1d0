# Recreated account sees duplicate

A repeated key or a retry is seen twice after either account was created again.

- **Found by** an independent test.
- **Symptom.** A repeated idempotency key is seen twice after its sender was created again. Trigger: a delivered message's sender is deleted and created on another relay, and repeats the key in the next epoch. Expected: one copy in the recipient's mailbox. Got: two, with the same ID. CONTROL=1 moves the account instead.
- **Cause**, from reading. journal/sixth-check.md
- **Fix.** None; the bug is open.
- **Test.** `scenarios/recreated-account-sees-duplicate`, an expected failure.
