# One stopped shard ended the streams at an adopted relay's URL

- **Found by** an independent check; dc4c931b has it too.
- **Symptom.** If the first line of a stream named an account of a shard without a majority, the stream ended, and no other account sent or read on it.
- **Cause.** The stream to the adopter was opened as the account of that line.
- **Fix.** It is opened as the client's own opener, if that is adopted too. During an adoption, a stream whose opener has not moved yet keeps the old rule.
- **Test.** `meshtest.TestStoppedShardEndsNoStreamAtAnAdoptedURL`, which fails without the fix.
