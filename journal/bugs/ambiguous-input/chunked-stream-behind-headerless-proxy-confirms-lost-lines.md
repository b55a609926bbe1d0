# Behind a half-duplex proxy without forwarding headers, a send stream confirms lost lines

- **Found by** a developer, as the limit of [the fix for Caddy](chunked-stream-behind-caddy-confirms-lost-lines.md).
- **Symptom.** With `X-Forwarded-*` and `Via` removed from Caddy's requests, 249 of 1,000 lines got another line's result and were never sent.
- **Cause.** The relay takes the request for a direct one, and starts its response at once.
- **Fixed** by [one rule for every proxy](../../send-streams-behind-proxies.md). The request is that of a direct client, which may write lines and await their results with its body open. Reading the body first would deadlock that client, and answering starts the loss. A hole between two lines leaves a valid stream. A different `Host` is no evidence, since port mappings and tunnels have one too. A `Content-Length` of up to 1 MiB or a forwarding header avoids it.
- **Test.** `scenarios/chunked-stream-behind-headerless-proxy-confirms-lost-lines`.
