# An acknowledgement during a rebalance ended a live subscription

- **Found by** an independent test of the API's streams.
- **Symptom.** After the temporary error of a moved account, a stream gave a permanent one, and then more events of that account.
- **Cause.** An `ack` that the client wrote before it read the first error found no subscription, and its refusal arrived after the new one had begun.
- **Fix.** The stream remembers the handles whose subscription it has ended with a temporary error, and ignores their unmatched acknowledgements. The next one includes them.
- **Cost.** One entry for each such handle until the stream ends. A really misplaced `ack` of that handle gets no error.
- **Test.** `meshtest.TestAcknowledgementAfterARebalanceEndsNoSubscriptionForGood`.
