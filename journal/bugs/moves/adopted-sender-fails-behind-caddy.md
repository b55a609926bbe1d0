# A `Sender` at an adopted URL saved nothing if the group was behind Caddy

- **Found by** an independent test of this round's commits. dc4c931b did not have it.
- **Symptom.** Single requests at the former URL worked, and a `Sender` there ended at its timeout.
- **Cause.** Since [a WebSocket stays at the old relay](adoption-fails-sends-of-shared-sender.md), its sends went to the adopter on a request that stays open, which a half-duplex proxy never answers.
- **Fix.** A WebSocket's sends go on a WebSocket, and on such a request only after a 426.
- **Not fixed.** HTTP streams and batches at the former URL still need a full-duplex path to the adopter, as with dc4c931b. They get 503, and the guide says so.
- **Test.** `scenarios/adopted-socket-sends-behind-caddy`, which fails without the fix.
