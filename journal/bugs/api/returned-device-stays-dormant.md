# A device that had returned stayed dormant

- **Found by** an independent test of the clients and connectors.
- **Symptom.** A laptop that streamed its events every day missed all messages that the phone acknowledged in between, with no error.
- **Cause.** Only an acknowledgement ends dormancy, and the stream of an empty mailbox has no cursor to acknowledge.
- **Fix.** A dormant token's subscription starts with a `checkpoint`, unless it starts with an event. It is separate from that of `initial_cursor`, which the Go `Follower` hides.
- **Cost.** One line for such a subscription.
- **Rejected.** Ending dormancy at a read. A token that only reads would then fill the mailbox.
- **Test.** `meshtest.TestFollowerOfAnEmptyMailboxEndsItsTokensDormancy`, which fails without the fix.
