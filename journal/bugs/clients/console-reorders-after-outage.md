# The console reordered messages after a long outage

- **Found by** an independent test of the clients.
- **Symptom.** After its relay was down for over 4 minutes, the first message failed and the later ones went out by themselves. Retry then put the first one last.
- **Cause.** The outbox skipped failed entries. It also had separate queues for an account's handle and its ID.
- **Fix.** Only a recipient's first entry is posted, so later ones wait until the user retries or edits a failed one. A typed ID is resolved to its handle, for which `GET /v1/addresses` now takes an ID.
- **What failed.** At first, an expired entry released the later ones once it turned out to be saved. An independent test showed that it has by then failed at the relay too. They now wait for its delivery, or for "Send now": `TestConsoleHoldsLaterMessagesBehindOneThatWasSavedAndFailed`.
- **Cost.** A conversation cannot be opened by ID while the relay is down.
- **Test.** `TestConsoleKeepsTheOrderAfterALongOutage`, which kills the relay and advances the page's clock. The earlier console delivers "third", "second", "first".
