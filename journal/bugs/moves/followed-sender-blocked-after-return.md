# A returning relay blocked a followed account's message

- **Found by** an independent test of the core.
- **Symptom.** With `accept: "followed"`, a message from an account that the recipient had followed while its relay was off failed for good as `blocked`.
- **Cause.** The relay judged strangers by its active epoch. Waiting messages arrive in the 2 s in which it holds the network's epoch and has not activated it.
- **Fix.** It uses the request's epoch if that is later, for the stranger quota too.
- **Cost.** A sender that was unfollowed meanwhile counts as a stranger about 2 s earlier. No format changes.
- **Test.** `meshtest/timing.TestReturningRelayJudgesAFollowByTheMessagesEpoch`, which fails at 748df51.
