# The Go Follower dropped a renamed account that had had no event

- **Found by** a review of the Go client, and reproduced on real relays.
- **Symptom.** At the first reconnection after the rename, the account got an `error` event, and none of its messages.
- **Cause.** The `Follower` changes to the ID of a token only if a cursor proves that the token is of the intended account. An idle account had none.
- **Fix.** With `initial_cursor=true`, an event stream starts a subscription that has no cursor with a checkpoint. The `Follower` stores it and does not return it.
- **Cost.** One optional query parameter, and one line for each such subscription. An older relay ignores the parameter.
- **Rejected.** Trusting the token alone, which would show one account's messages under another's name if the tokens were mixed up; and a `whoami` request for each account at the start.
- **Test.** `TestFollowerReconnectsARenamedAccountWithoutACursor`, which fails without the fix.
