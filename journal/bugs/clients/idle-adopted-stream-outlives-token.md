# An idle stream at an adopted URL outlived its token

- **Found by** earlier work on adoption; the known issues have listed it since 7f7df930.
- **Symptom.** A send or event stream at an adopted relay's URL stayed open after the group had revoked its token, unless it carried lines of adopted accounts.
- **Cause.** The stream's watcher polled its own relay, which refuses an adopted account temporarily whatever the token.
- **Fix.** It asks the adopter's `whoami`, also for a stream from before the adoption.
- **Cost.** One request a second to the adopter for each such stream. A WebSocket that is opened after the adoption needs none.
- **Test.** `meshtest.TestIdleStreamAtAnAdoptedURLEndsWithTheRevocationOfItsOpener`, which fails without the fix.
