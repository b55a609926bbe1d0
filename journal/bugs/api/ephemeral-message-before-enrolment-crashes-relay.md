# An ephemeral message before enrolment crashed its relay

- **Found by** an independent check of dc4c931b.
- **Symptom.** One typing indicator from a sign-up for a listed, keyless handle ended the process. In a group, two ended the majority.
- **Cause.** `checkEnrolment` admits such a sender, because its stored messages wait. `transmitEphemeral` cannot wait, and used the nil key.
- **Fix.** An ephemeral message is dropped whenever a stored one would wait, and the test for that is the one that stored messages use: the active epoch lists a key that the relay holds.
- **Rejected.** A 403. Clients take that for a rename or a move, and the same account gets 202 for its stored messages.
- **Test.** `meshtest.TestEveryRequestMeetsEveryStateOfAnAccount`, which panics without the fix. It sends each request of an owner and an operator for twelve states of an account, on a relay and a group, and found no second crash.
