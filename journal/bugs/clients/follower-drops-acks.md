# The Go Follower silently stopped acknowledging

- **Found by** an independent test of the clients and connectors.
- **Symptom.** After an account's rename, or for all accounts after the opener had moved away, events went on arriving and none was acknowledged. Messages to a reading client then failed as `mailbox_full`.
- **Cause.** A subscription holds a session, but each acknowledgement authenticated the names again, and its 403 was discarded.
- **Fix.** After a 403, the `Follower` asks `whoami` for the account's ID and uses that, also to subscribe again. A refused opener is replaced by a followed account. If there is none, `OnRetry` gets the error.
- **What failed.** An independent test of the first version found two faults. It reconnected once for each renamed account, which starved the others for 103 s with 100 renames; it now collects refusals for half a second. And a refusal was final if the other goroutine had just stored the ID; it is now judged by the name that its request used. See `scenarios/renamed-accounts-stall-follower` and `meshtest.TestFollowerSurvivesARenameThatItsAcknowledgementFindsFirst`.
- **Limits.** Only a cursor proves that the token is of the intended account, so [each subscription gets one](follower-loses-idle-renamed-account.md). A search for an opener tries 16 tokens.
- **Cost.** After a rename, acknowledgements wait for a `whoami`, half a second and a new connection.
- **Test.** `meshtest.TestFollowerAcknowledgesAfterARenameOnEveryShard`, `meshtest.TestFollowerAcknowledgesAfterItsOpenerHasLeft` and `TestFollowerOutlivesARenameAndItsOpenersRevocation`, which fail without the fix.
