# `inbox --ack` deleted a binary message that it had not printed

- **Found by** an independent test of the clients and connectors.
- **Symptom.** The output gave only the size of the body, and the acknowledgement deleted the message.
- **Cause.** `writeEvent` left binary bodies to `--json`.
- **Fix.** It prints them in base64, also with `--follow`. The console has the same fault, which is open.
- **Test.** `scenarios/inbox-ack-deletes-unshown-binary-message`, which fails at 748df51.
