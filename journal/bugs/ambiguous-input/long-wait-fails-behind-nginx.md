# A long poll of over 60 s got 504 behind nginx

- **Found by** an independent test of the clients and connectors.
- **Symptom.** `inbox --wait 2m` failed after a minute behind nginx with default settings.
- **Cause.** The relay writes nothing while it waits.
- **Fix.** The Go client, and so the command line, splits a wait into requests of 45 s. The documented nginx directives set `proxy_read_timeout`.
- **Cost.** One request every 45 s. The relay's cap of 5 minutes no longer limits `ReadEvents`.
- **Undone.** In e545322 the relay started its response after 45 s, and wrote a newline every 15 s. That [hid later refusals](../moves/long-poll-hides-export.md) and [sent an old time](../api/long-poll-skews-relay-time.md), which is worse than a 504.
- **Rejected.** A lower cap on every `wait`, which weakens the promise. A redirect with the remaining time, which not every client follows.
- **Other clients.** A default nginx shows itself by HTTP/1.0, and the documented directives select HTTP/1.1. So only a request over HTTP/1.0 is capped, at 45 s: it gets an empty page instead of 504.
  An nginx with HTTP/1.1 and the default timeout still gives 504, and one with HTTP/1.0 and a longer timeout now gets more empty pages.
- **Tests.** `scenarios/long-wait-fails-behind-nginx` and `scenarios/single-long-poll-fails-behind-nginx`, which each fail without their fix, and `meshtest.TestOnlyALongPollOverHTTP10EndsEarly`.
