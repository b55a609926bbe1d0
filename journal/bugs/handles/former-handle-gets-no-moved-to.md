# The former handle of a moved account got no `moved_to`

- **Found by** a developer, from reading the relay's authentication.
- **Symptom.** After a rename and an export, a client with the former handle got a plain 403. A `Follower` ended with it.
- **Cause.** The relay looked for a destination only by the name in the request.
- **Fix.** If no account has that name, the refusal names the new home of the token's account, from any shard. If the handle has passed to another account, `moved_to` would be wrong for that one, so the `Follower` takes it from `whoami`.
- **Limit.** `account discard` deletes the tokens. From then on only the ID or the current handle gets `moved_to`.
- **Cost.** A lookup of the token in each shard for such a refusal; not measured.
- **Test.** `meshtest.TestFormerHandleOfAnExportedAccountGetsItsNoticeAndItsNewHome` and `TestFollowerReportsTheMoveOfAnAccountWhoseHandleWasReassigned`.
