# A machine at its connection limit refused the operator

- **Found by** an independent check of this round's changes; dc4c931b does not have it.
- **Symptom.** Commands for an account that the epoch does not list got 429.
- **Cause.** The search for its shard opened sockets before the connection was marked as the operator's.
- **Fix.** The mark covers the whole routing of a request.
- **Test.** `meshtest.TestForwardedStreamsAreRefusedAtTheConnectionLimit`, which fails without the fix.
