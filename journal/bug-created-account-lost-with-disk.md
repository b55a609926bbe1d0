# Created account lost with disk

`account create` confirms a key that is on one disk only.

- **Found by** an independent test.
- **Symptom.** `account create` confirms a key and a token that are on one disk only. Trigger: back up the keys; pause the other relays; create an account; lose the disk; restore the backup. CONTROL=1 pauses nothing. Expected: the creation is refused, or the account returns from the log ("Losing any one disk breaks no other promise"). Got: the printed token and enrolment record belong to a key that no longer exists.
- **Cause**, from reading. journal/token-latency.md
- **Fix.** None; the bug is open.
- **Test.** `scenarios/created-account-lost-with-disk`, an expected failure.
