# With an old log and current keys, a deleted owner's token was reissued

- **Found by** an independent test of d2ff0e6a.
- **Symptom.** The keys directory had an account's next creation, and the restored log the former one. `reissue --all` gave the former owner's device a token for the next owner's mailbox.
- **Cause.** [That start](lost-recreation-shows-former-owners-messages.md) withheld the log's messages, but only voided its tokens.
- **Fix.** It revokes them, as a late replacement does.
- **Cost.** If both creations have one owner, that owner's earlier devices need new tokens, and lose their cursors.
- **Test.** `meshtest.TestMailboxOfAnotherCreationThanTheKeysWaitsInTheQuarantine` now requires the revocation, and fails without the fix.
- **Changed tests.** Nine mesh tests of lost recreations read the mailbox with that reissued token. They now require its revocation, and go on with the next creation's.
  One required the former owner's device name before the tail, and now forbids it.
