# A message in a dropped epoch blocked its pair

- **Found by** an independent tester of the core.
- **Symptom.** After a partition that outlasted an epoch's retention, a new message between two ready relays waited for 53 s of a 60 s timeout.
- **Cause.** An earlier message of the pair was pinned to the epoch that the other side had dropped, and was attempted in it until its deadline.
- **Fix.** If a surveyed peer may have dropped that epoch, each repetition also asks the recipient, in the active epoch. Its sealed answer brings the deadline forward, as for a lost key. The new message then took 0.4 s. The survey alone fails nothing, since a recipient on the sender's side can still hold the epoch.
- **Cost.** One more request for each such repetition. A recipient of an earlier version counts it as malformed, and its pair waits as before.
- **Test.** `meshtest/timing.TestMessageOfADroppedEpochDoesNotBlockItsPair`.
