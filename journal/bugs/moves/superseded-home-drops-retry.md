# A retry at a superseded home was dropped silently

- **Found by** an independent test of the fixes of superseded homes; the variants by reading.
- **Symptom.** A retry got 202, was handed over, and was neither delivered nor reported. So was a retry in a late tail, and other content under an idempotency key that the present home knew. A cancellation was not handed over at all.
- **Cause.** A late send was ignored whenever the present home knew its idempotency key.
- **Fix.** The send with the latest deadline gets the outcome. It replaces a failed message, whose origin it keeps if that may have arrived, and gives a pending one its deadline. Other content under the same key gets a final notice. A cancellation is handed over, and stops a pending send unless that has a later deadline or sequence number. A late `settled` with `yes` counts as a receipt.
- **Cost.** None.
- **Test.** `meshtest.TestSupersededHomeHandsOverARetry` and `meshtest.TestSupersededHomeHandsOverLaterStatesOfKnownMessages`.
