# One user's revocation or move stopped a Sender for all accounts

- **Found by** an independent test of the clients and connectors.
- **Symptom.** Messages with valid tokens got the opener's final 401, or its 403 with `moved_to`.
- **Cause.** The `Sender` replaced only a renamed opener, and took any other refusal of the connection for that of every message.
- **Fix.** After a 401 or 403 it asks `whoami` about the pending messages' tokens. The first valid one opens the connection, and a refused one fails only its own messages. A line without a token then carries the original opener's, so it gains no other account's rights. That costs one request for each token that is tried, and one reconnection.
- **Test.** `TestSenderOutlivesTheRevocationOrExportOfItsOpener`, also behind nginx, which fails without the fix.
