# The rename of a Sender's opener failed the messages of all its accounts

- **Found by** a review of the Go client, and reproduced on real relays.
- **Symptom.** From the next connection on, every message failed with 403, whichever account sent it.
- **Cause.** The connection was opened under the former handle.
- **Fix.** After that refusal the `Sender` asks `whoami`, and connects under the opener's ID. Each line still names its sender.
- **Not a bug.** A message under the sender's former handle, also a line without `from` on an open stream, gets a final 403, as documented. Its sender is told, and it is not sent as the handle's next holder, whose token it lacks: `TestSenderReportsMessagesUnderAReassignedHandleAsNotSent`.
- **Cost.** The first connection after the rename needs one refused attempt and one `whoami`.
- **Test.** `TestSenderOfARenamedOpenerServesOtherAccounts`, also behind nginx, which fails without the fix.
