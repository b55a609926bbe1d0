# A revoked token exported from a former home after a key rotation

- **Found by** an independent test of [the fix for such exports](bug-revoked-token-exports-key-at-former-home.md).
- **Symptom.** It downloaded the messages that were unread at the move, although the new home was reachable.
- **Cause.** The former home had no listed key with which to probe, and took that for a missing import.
- **Fix.** An owner cannot repeat an export while the active epoch lists a key that the relay lacks. The cost: after a recreation, a broken download waits for the epoch with the new key, or for the operator.
- **Test.** `scenarios/revoked-token-exports-after-key-rotation`.
