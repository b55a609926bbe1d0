# After `FollowMove`, the Go client sent to a handle's new holder

- **Found by** an independent test of the clients at 2edab1ba.
- **Symptom.** A sender wrote to a handle, moved, and followed that move. The handle then passed to another account, which read the next message.
- **Cause.** `ConnectHome` returned a new `Client`, whose pinned recipients were empty.
- **Fix.** It shares the pins of the client that it was called on. The TypeScript client has no pins.
- **Test.** `meshtest.TestFollowedMoveKeepsThePinnedRecipients`, which fails without the fix.
