# /metrics is public behind a loopback proxy that leaves no trace

- **Found by** a reading of the API, and then shown with nginx.
- **Symptom.** Behind a proxy on the relay's machine that speaks HTTP/1.1 and sets no `X-Forwarded-For`, anyone can read the relay's counters.
- **Cause.** A request from loopback needs no token, and only that header, `Forwarded` or HTTP/1.0 marked one as forwarded.
- **Partial fix.** The token is also needed with `Via`, `X-Real-IP`, `X-Forwarded-Host` or `X-Forwarded-Proto`, or with a `Host` that is not loopback. A local scraper that uses another name must change it.
- **Why that was not enough.** A proxy can forward a request whose bytes and source address equal those of a local scrape: nginx does with `proxy_http_version 1.1` alone, and so does any TCP forwarder. No rule can serve the one and refuse the other. Requiring the token from loopback would close it, but stops every documented local scraper and gives it a token that opens all accounts. The API's reference requires the proxy to set `X-Forwarded-For`.
- **Fix.** The token is always needed, except on a [listener of its own](../../send-streams-behind-proxies.md#metrics-had-the-same-cause). A local scraper needs one setting.
- **Test.** `scenarios/metrics-public-behind-proxy` and `TestOnlyTheMetricsListenerServesMetricsWithoutAToken`.
