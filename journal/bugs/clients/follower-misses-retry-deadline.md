# The Go Follower raised no notice for a retry

- **Found by** a review of the clients' use of an outcome's `deadline`.
- **Symptom.** If the first send's `failed` event was read after the retry's 202, and the relay then went down, no `relay_unreachable` followed. Nor did one if the sender and the `Follower` named the account differently.
- **Cause.** Any outcome with the message's ID ended its tracking, and followers were found by name.
- **Fix.** An outcome with an earlier `deadline` than the tracked send's is passed over. A follower is also found by the token. One account's refused status request no longer counts as an outage for the others.
- **Cost.** The client compares the deadline of each outcome that it tracks. Not measured.
- **Test.** `TestFollowerAwaitsARetryDespiteTheFailureOfTheEarlierSend`, which fails without the fix.
