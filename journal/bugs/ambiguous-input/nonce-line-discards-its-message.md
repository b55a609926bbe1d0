# A message in the line of the nonce was discarded

- **Found by** an independent test of the fix.
- **Symptom.** A client that added `nonce` to its first message got no error. That message was never sent, and each result named the next line.
- **Cause.** The line was decoded leniently.
- **Fix.** It must have no other member, or the stream gets 400.
- **Test.** `ndjson.TestNonceLineHasNoOtherMember`, which fails without the fix.
