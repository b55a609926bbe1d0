# The console could not send after a rate limit, or in six tabs

- **Found by** an independent test of the clients.
- **Symptom.** After a 429 the console slept for the whole `retry_after_ms`, up to an hour, with no button. Six tabs on one relay over HTTP/1.1 could not send, and a seventh did not load.
- **Cause.** The delay had no bound. Each tab's event stream held one of the browser's six connections to the relay.
- **Fix.** The delay is at most 10 s, and a refused message has Retry and Edit meanwhile. Events are read with long polls of 2 s at low priority, so a send gets the next free connection.
- **Cost.** An idle tab makes a request every 2 s. With over six tabs, a send can wait 2 s, and events longer.
- **Rejected.** A WebSocket does not pass a default nginx. Web Locks, which could share one stream, need HTTPS.
- **Test.** `TestConsoleSendsOnceARateLimitIsLifted` and `TestConsoleSendsAndReceivesInManyTabs`. With the earlier console the first fails and the second hangs.
