# A long poll of over 60 s got 504 behind nginx

- **Found by** an independent test of the clients and connectors.
- **Symptom.** `inbox --wait 2m` failed after a minute behind nginx with default settings.
- **Cause.** The relay writes nothing while it waits.
- **Fix.** The Go client, and so the command line, splits a wait into requests of 45 s. The documented nginx directives set `proxy_read_timeout`.
- **Cost.** One request every 45 s. The relay's cap of 5 minutes no longer limits `ReadEvents`.
- **Undone.** In e545322 the relay started its response after 45 s, and wrote a newline every 15 s. That [hid later refusals](../moves/long-poll-hides-export.md) and [sent an old time](../api/long-poll-skews-relay-time.md), which is worse than a 504.
- **Rejected.** A lower cap on `wait`, which weakens the promise.
- **Open.** Any other client's single request of over 60 s still gets 504 behind a default nginx. A byte of the body needs the status first, which is unknown until the wait ends.
- **Tests.** `scenarios/long-wait-fails-behind-nginx`, which fails without the fix, and the expected failure `scenarios/single-long-poll-fails-behind-nginx`.
