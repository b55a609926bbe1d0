# A renamed account got 401 after its move, and `inbox --follow` exited

- **Found by** an independent test of the clients at e187379c.
- **Symptom.** The import and the discard fell between two requests under the former handle. The command reported an invalid token, as 4 of 12 readers did in a random run, and `FollowMove` failed.
- **Cause.** The old home looked for the token's own account only among those that accept it, and a discarded one accepts none. `whoami` did find it.
- **Fix.** A handle with the token of a discarded account gets the 403 that it got before the discard. That costs nothing.
- **What failed.** The first fix made only the command try the new home once more, on the wrong belief that the old home had forgotten the token.
- **Test.** `meshtest.TestInboxFollowsARenamedAccountThatIsDiscardedAtOnce` and `TestIdleAccountFollowsAMoveAfterARenameAndADiscard`, which fail without the fix.
