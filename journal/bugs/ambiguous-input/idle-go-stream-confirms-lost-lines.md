# A Go program's idle stream had lost lines confirmed

- **Found by** a review of the exception for dc4c931b's streams. It was a known issue.
- **Symptom.** A writer with Go's default `User-Agent` wrote four blank lines, paused for 2 s and then wrote 1,000 lines. Behind Caddy, 495 of 499 results named another line.
- **Cause.** The relay took it for the released Go client or a released adopted relay, which know no nonce.
- **Fix.** Every client needs the nonce. The adopted relay is [recognized by its first line](../../send-streams-behind-proxies.md#an-exception-that-confirms-nothing-to-anybody-else), and its results are invalid JSON for any other reader.
- **What failed.** Refusing every stream without the nonce stopped the adopted relay's batches.
- **Cost.** Programs that use the two open streams of an earlier Go client must be upgraded before their relay.
- **Test.** `scenarios/idle-go-stream-confirms-lost-lines` and `TestLineAfterTheResponseNeedsTheNonce` fail without the fix. `TestSendStreamWithoutTheNonceHasResultsOnlyForAnAdoptedRelay`,
  `TestEventStreamWithoutTheNonceServesOnlyAnAdoptedRelay` and `scenarios/upgrade-adopted-relay-forwards-streams` cover the exception, the last with the released program.
