# A repetition that added `auto_retry` was silently ignored

- **Found by** a reading of the code.
- **Symptom.** The repetition got 202, and the relay still gave up at the first deadline.
- **Cause.** The flag is no part of the message ID, which alone was compared.
- **Fix.** It gets 409 unless the message is delivered. Adding the flag to a pending message would be unsafe, because its recipient may already remember it for only an hour.
- **Cost.** The API changes: a client that got 202 for such a repetition gets 409.
- **Test.** `TestRepetitionThatAddsAutoRetryIsRefusedUntilDelivery`.
