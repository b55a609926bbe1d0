# Four statements for clients contradicted others

- **Found by** a comparison of all documented promises.
- **Cause and fix.** In each case the code was right, and the text was changed.

| Statement | What is true | Test |
|---|---|---|
| Idempotency keys last less than an hour above 2,097,152, or only 270 s | They last for `retention`; above that number they leave memory | `TestIdempotencyKeyIsKeptBeyondTheHistoryInMemory` |
| Ready means that the relay accepts sends | A ready relay refuses a send to a full queue | `TestReadyRelayRefusesASendToAFullQueue` |
| `EventFailed` means that the relay has stopped | With `retry_until` it goes on | `TestAutoRetryOutlastsAnOutageAndARestart` |
| `delivery: "no"` means that the message never arrives | That holds for the send with the event's `deadline`; the sender's retry is another send | `meshtest/timing.TestSettlementBeforeARetryNamesTheEarlierSend` |

- **Cost.** None in the programs. The promise for `delivery: "no"` is narrower than its former wording.
