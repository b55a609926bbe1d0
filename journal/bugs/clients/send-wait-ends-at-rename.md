# `send --wait` gave no outcome after its sender was renamed

- **Found by** an independent test of the clients and connectors.
- **Symptom.** It exited with 1, although the message arrived.
- **Cause.** It polled the status by handle, and took the 403 as final. A `Follower`'s request at a deadline took it for an outage.
- **Fix.** After such a refusal, `GetMessageStatus` asks again under the token's account ID. That costs two more requests each time.
- **Test.** `TestSendWaitsThroughTheRenameOfItsSender`, which fails without the fix.
