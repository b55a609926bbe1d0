# The JSON of inbox omitted an empty body

- **Found by** an independent test of the clients.
- **Symptom.** `--json` and `--json-lines` printed no `body` where the API gives `""`.
- **Cause.** `client.Event` omits its empty fields.
- **Fix.** The command prints the body of every text message. A `MarshalJSON` on `Event` would have hidden the fields of each type that embeds it.
- **Cost.** None.
- **Test.** `meshtest.TestInboxPrintsEmptyAndBinaryBodiesBeforeItAcknowledgesThem`.
