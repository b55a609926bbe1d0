# A revoked token kept its streams and locked the owner out

- **Found by** an independent test of the clients.
- **Symptom.** 256 send-only WebSockets outlived their token and used up the account's limit, so the owner got 429 for reads and for the export.
- **Cause.** Only subscriptions noticed a revocation.
- **Fix.** Send-only WebSockets, send streams and event streams of many accounts watch their opener's token. A ticket holds its token's session, so it needed no change. [Push retries](push-retry-outlives-revocation.md) were fixed separately.
- **Cost and limits.** One token check for each batch of the opener's events. A stream whose client has stopped reading ends with its write timeout, after up to 75 s. Revoking an opener now ends the other accounts' subscriptions on its stream, so the Go `Follower` reconnects with another of its tokens.
- **Test.** `meshtest.TestRevocationEndsSendOnlySockets`, which fails at 748df51. `TestRevocationEndsEverythingThatTheTokenOpened` has every kind of stream, and tickets.
