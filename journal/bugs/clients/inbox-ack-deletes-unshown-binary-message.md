# `inbox --ack` deleted a binary message that it had not printed

- **Found by** an independent test of the clients and connectors.
- **Symptom.** The output gave only the size of the body, and the acknowledgement deleted the message.
- **Cause.** `writeEvent` left binary bodies to `--json`.
- **Fix.** It prints them in base64, also with `--follow`. The console had [the same fault](console-acknowledges-unshown-messages.md).
- **Cost.** The text output changes: a binary body takes up to 22 kB there.
- **Test.** `meshtest.TestInboxPrintsEmptyAndBinaryBodiesBeforeItAcknowledgesThem`, which fails at 748df51.
