# `send --wait` failed at a move, although its message then arrived

- **Found by** an independent test of the clients at 2edab1ba.
- **Symptom.** The sender's account moved, with URLs, while the command waited. It exited with 1: "its status is unavailable".
- **Cause.** Only the send followed a move. The requests for its status took the 403 as final.
- **Fix.** They follow it too. Until the import, the relay counts as unreachable.
- **Test.** `meshtest.TestWaitingSendFollowsAMoveThatIsImportedLater`, which fails without the fix.
