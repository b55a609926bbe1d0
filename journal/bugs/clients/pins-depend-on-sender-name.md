# The Go client lost its pins when the sender had another name

- **Found by** an independent test of the clients at e187379c.
- **Symptom.** An `Account` by handle wrote to a handle, which then passed on. A `Sender` of the same `Client`, with that sender's ID, reached the new holder.
- **Cause.** Pins were keyed by the sender's name as spelled.
- **Fix.** A saved message links its token and its sender's name, and either finds the pins. The token alone would have lost them at a reissue.
- **Cost.** Up to three more map operations a message. A new token under a name that has never been used still starts without pins.
- **Test.** `meshtest.TestPinsDoNotDependOnTheSendersName`, which fails without the fix.
