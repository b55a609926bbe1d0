# A Follower kept an invalid opener while its relay could not commit

- **Found by** an independent review of the read barrier, as a lead.
- **Symptom.** The opener's token was revoked or its account deleted, and the relay lost its replicas. The `Follower` got 503 at each reconnection, and returned no event of its other accounts.
- **Cause.** A relay gives 401 only after a commit, because it may have been restored with its memory. Until then the stream and `whoami` answer `not_ready`, which started no search for another opener, and ended one that had started.
- **Fix.** After `not_ready` the `Follower` tries its other tokens, and passes over each that gets it too. The relay's answer is unchanged.
- **Cost.** Up to 15 `whoami` requests for each reconnection or acknowledgement that gets `not_ready`, and none with a single token.
- **Test.** `TestFollowerReplacesItsOpenerOnARelayThatCannotCommit`. A full disk leads to the same refusal, and was not run.
