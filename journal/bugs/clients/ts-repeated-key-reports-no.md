# Repeating the key of an uncertain TypeScript send gave the delivery `no`

- **Found by** an independent check of dc4c931b.
- **Symptom.** A delivered message's response was lost, and its recipient was renamed. The repetition that `SendError` advises rejected with `no`. A continuing outage did the same.
- **Cause.** An entry started as certainly unsent whatever its key, and a failed lookup of the handle ended it without a request about the key.
- **Fix.** A message with a given key starts with `mayBeSent`, and is posted even if its handle is no longer listed. Only a refusal that follows the relay's check of the key clears that, and never for a key that the client generated, which may have expired.
- **Not chosen.** The same for the Go client's own keys. Its `SendError` documents, and its text says, that `no` covers only that call; it already gives `unknown` for a repeated generated key.
- **Cost.** With an application's own key, an outage or a 403 gives `unknown` even for a first send.
- **Test.** "a repeated key gets the delivery no only if the relay says that it has not saved it" in `client-ts`, which fails without the fix.
