# `inbox --follow` exited with 401 when a renamed account moved

- **Found by** an independent test of the clients at e187379c.
- **Symptom.** The import and the discard fell between two of its polls. It reported an invalid token; 4 of 12 readers did in a random run.
- **Cause.** After the discard, the old home knows the account only by its ID and its present handle. The command took the 401 for its former handle as a cancelled move.
- **Fix.** After such a refusal it tries the new home once more. That costs nothing.
- **Not fixed.** A Go `Account` by handle that is idle from the rename to the discard never sees `moved_to`, and gets that 401. Only a `whoami` in advance could tell it its ID,
  and applications make an `Account` for each request. `TestIdleAccountMissesAMoveAfterARename` shows it.
- **Test.** `meshtest.TestInboxFollowsARenamedAccountThatIsDiscardedAtOnce`, which fails without the fix.
