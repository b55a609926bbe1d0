# An unreleased earlier build refused every flagged send

- **Found by** an independent test of the fix of [periodic keys](../deduplication/periodic-key-is-dropped-indefinitely.md).
- **Symptom.** For an hour after a sender's data loss, its new messages with keys failed as `forgotten` at a recipient of commit 38b4852.
- **Cause.** That build reads the descriptor's flag as part of the recipient's key.
- **Fix.** An attempt has the flag above its attempt number, where every earlier version ignores it.
- **Cost.** A flagged attempt is up to 8 bytes longer. Such a build still answers a flagged cancel request with `forgotten`.
- **Test.** `TestLostSendFlagLeavesTheDescriptorOfAnAttemptUnchanged`. CI does not build that commit; one run with its programs passed.
