# A revoked token kept its streams and locked the owner out

An independent test of the clients found that 256 send-only WebSockets outlived their token, so the owner got 429.
Only subscriptions noticed a revocation. Send-only WebSockets, send streams and event streams of many accounts now watch their opener's token.
The cost is one token check for each batch of the opener's events. Still open: a push retry can outlive a revocation.

Test: `scenarios/revoked-token-locks-out-owner`.
