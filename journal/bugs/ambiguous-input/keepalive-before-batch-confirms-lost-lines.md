# One blank line before a batch still lost lines behind Caddy

- **Found by** an independent test of a fix.
- **Symptom.** A keepalive preceded a chunked batch, and about 250 of 1,000 confirmed lines were never sent.
- **Cause.** [The first fix](chunked-stream-behind-caddy-confirms-lost-lines.md) took one blank line for the promise to wait for the response.
- **Fix.** It takes four, which keepalives cannot reach within the timeout of a request. The Go client writes one every 100 ms.
- **Cost.** It opens a proxied stream after 400 ms instead of 100 (calculated).
- **Test.** `scenarios/keepalive-before-batch-confirms-lost-lines`.
