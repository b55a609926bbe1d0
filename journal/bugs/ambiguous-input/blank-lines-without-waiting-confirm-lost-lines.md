# A stream that started with blank lines and did not wait had lost lines confirmed

- **Found by** an independent check of the rule for streams; dc4c931b listed it as a bound.
- **Symptom.** Behind Caddy, 249 of 254 results named another line, and 198 of 200 for a writer that began with keepalives.
- **Cause.** Four blank lines were a promise to wait for the response header, which the relay could not verify.
- **Fix.** The header has a [nonce](../../send-streams-behind-proxies.md#the-nonce), which the next line must repeat. Any other line gets 400 with the advice, and ends the stream.
- **Cost.** A client that opens a stream itself must write one more line. An adopted relay of dc4c931b still works, and waits 1 s for each header. That release's Go client [is refused](idle-go-stream-confirms-lost-lines.md).
- **Test.** `TestLineAfterTheResponseNeedsTheNonce` and `scenarios/blank-lines-without-waiting-confirm-lost-lines`, each of which fails without the fix.
