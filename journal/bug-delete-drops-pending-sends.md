# Delete drops pending sends

`account delete` drops saved, pending sends without a notice.

- **Found by** an independent test.
- **Symptom.** account delete drops the account's saved, pending sends. Trigger: a message waits for a stopped relay, its sender is deleted, and the relay returns. Expected: the deletion is refused, or the message arrives. CONTROL=1 leaves out the deletion.
- **Cause**, from reading. Deletion removes the pending sends by design.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/delete-drops-pending-sends`, an expected failure.
