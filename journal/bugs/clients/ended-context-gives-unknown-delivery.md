# A send that never connected could report "may have been sent"

- **Found by** an intermittent failure of `TestInboxFollowsAcrossRelayCrash`.
- **Symptom.** `send --timeout 300ms` to a stopped relay did not say "was not sent".
- **Cause.** If the context ends just as an attempt begins, `http.Transport` returns before it calls any trace hook, and the client took it for a transport that ignores them.
- **Fix.** An `http.Transport` that has reported no connection has written nothing.
- **Cost.** None.
- **Test.** `TestSendWithEndedContextIsNotSent`.
