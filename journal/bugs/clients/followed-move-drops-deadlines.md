# After following a move, the libraries gave no notice for an earlier message

- **Found by** an independent test of the clients at 2edab1ba, by reading.
- **Symptom.** A message was pending when its sender moved. The new home was down at its deadline, and the follower there gave no `failed` event.
- **Cause.** Deadlines belonged to one Go `Follower` or one TypeScript `Account`, and a move replaces both.
- **Fix.** `followMove` hands them to the new `Account`. In Go, `FollowMove` and `Follower.Close` leave them to the token's next `Follower`, because an application may close the former one first.
- **What failed.** At first `Close` did so beside another open `Follower` of the token, so a third inherited a delivered message. `TestFollowerInheritsNoMessageWhoseOutcomeAnotherHasSeen` shows that.
- **Cost.** A Go `Client` keeps the pending messages of a closed `Follower`, until a later `Close` finds them 5 minutes overdue. A new `Follower` of the same `Client` gives their notices too, as TypeScript's did already.
- **Test.** `meshtest.TestFollowerAtTheNewHomeGivesTheNoticeOfAnEarlierMessage` and its equivalent in `client.test.ts`, which fail without the fix.
