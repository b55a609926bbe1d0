# An idle Follower ended with `cursor_expired`

- **Found by** an independent test of [the fix for idle renamed accounts](follower-loses-idle-renamed-account.md), which caused it.
- **Symptom.** Another reader acknowledged with the same token. A `Follower` that had returned no event then ended with 410 at its next connection.
- **Cause.** It resumed from the initial cursor, which it had asked for only to recognise its account after a rename.
- **Fix.** If that cursor has expired, it subscribes again without one, as its caller had.
- **Cost.** One more connection.
- **Test.** `meshtest.TestFollowerWithoutAnEventOutlastsOtherReadersAcknowledgements`.
