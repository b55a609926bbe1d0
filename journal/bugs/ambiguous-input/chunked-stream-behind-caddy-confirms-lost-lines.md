# Behind Caddy, a chunked send stream confirmed lines that were never sent

- **Found by** an independent test of the clients and connectors.
- **Symptom.** Of 1,000 lines, about 250 got the result of another line and were never sent. Where writes did not end with lines, parts of two were joined and reached the wrong account.
- **Cause.** The relay wrote the response header at once. Caddy's HTTP/1.1 server then discards up to 256 KiB of the request while its transport reads the same body, so the relay got it with holes.
- **Fix.** A proxied stream is read whole first. Only one that starts with [four blank lines](keepalive-before-batch-confirms-lost-lines.md) is full-duplex: its client waits for the response header, whose arrival shows that the proxy passes both directions. The Go client of 748df51 already does that. The relay cannot detect a hole itself, since lines have no numbers.
- **Cost.** Another client that keeps a stream open through a full-duplex proxy must start with them, and a proxied batch is limited to 1 MiB. Both are an upgrade step. The Go client opens a proxied stream 400 ms later (calculated). A half-duplex proxy that adds no header [is not recognized](chunked-stream-behind-headerless-proxy-confirms-lost-lines.md).
- **Test.** `scenarios/chunked-stream-behind-caddy-confirms-lost-lines`, and `TestOpenStreamWorksBehindAFullDuplexProxy`.
