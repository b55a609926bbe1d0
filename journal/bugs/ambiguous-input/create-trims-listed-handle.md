# `account create` trimmed a listed handle

- **Found by** an independent test of the account fixes.
- **Symptom.** Creating `"user1 "` made a key for the ID of `user1`.
- **Cause.** The command trimmed every handle, although a quoted one now keeps its white space in `graph import`.
- **Fix.** A handle that the active epoch lists as written is kept. Any other is still trimmed, and the output shows the result.
- **Cost.** For a handle with padding, the account that is created depends on the active epoch.
- **Test.** `meshtest.TestCreationTrimsNoListedHandle`.
