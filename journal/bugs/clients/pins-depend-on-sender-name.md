# The Go client lost its pins when the sender had another name

- **Found by** an independent test of the clients at e187379c.
- **Symptom.** An `Account` by handle wrote to a handle, which then passed on. A `Sender` of the same `Client`, with that sender's ID, reached the new holder.
- **Cause.** Pins were keyed by the sender's name as spelled.
- **Fix.** Each pin is also stored under the token, which is consulted if the name has none. The token alone would have lost them at a reissue.
- **What failed.** The first fix mapped each token and name to one first name. A tester showed two wrong deliveries: a second token hid the pins under an ID, and the next holder of a sender's handle replaced them.
- **Cost.** Twice the memory for pins. A pin is still not found if both the name and the token differ, as at e187379c: the expected failure `TestNewTokenUnderAnotherNameHasNoPins`.
  And a renamed sender still uses the pins of its handle's former account, if one `Client` serves both: `TestRenamedSenderUsesThePinOfItsHandlesFormerAccount`. No fix was tried.
- **Test.** `meshtest.TestPinsDoNotDependOnTheSendersName` fails without the fix, and `TestOtherSendsLeaveThePinsUnderAnID` with the first one.
