# After a rename, the Go client never reached the account's new home

- **Found by** an independent check of dc4c931b.
- **Symptom.** `FollowMove` failed for good with 403, and `inbox --follow` retried forever.
- **Cause.** The `Account` at the new home had the former handle, and not the proof that its token belongs to that handle's account.
- **Fix.** It inherits that proof, and the ID if that is known.
- **Cost.** None.
- **Test.** `TestRenamedAccountFollowsAMove`, which fails without the fix.
