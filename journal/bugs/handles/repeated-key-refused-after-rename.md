# The repetition of a delivered send was refused after a rename

- **Found by** an independent test of clients' records.
- **Symptom.** After an epoch renamed the recipient, the same request got 404, so a client that had missed the first 202 concluded that nothing was sent. A handle that had passed to another account gave 409, and a sender that had left the graph 403.
- **Cause.** The recipient was resolved before the key was looked up, and the message ID covered only the recipient's account ID.
- **Fix.** The key is looked up first. The last 4 bytes of an ID are now a hash of the content and the recipient's handle, so a repetition matches by account ID or by that handle for as long as its key is remembered.
- **What failed.** The first fix resolved the name in every held epoch. Those go after 15 minutes, and a key stays for an hour, as two independent tests showed. The second used a CRC-32, and an independent test of it found that all bodies that end with their own CRC-32 passed as repetitions of each other (`meshtest/timing.TestKeyWithOtherContentOfEqualChecksumIsRefused`).
- **Cost.** A second SHA-256 for each send with a key. Other content under a used key goes unnoticed with a probability of about 2^-31, instead of 2^-64. A message saved by 748df51 matches by its former handle only while an epoch with that handle is held.
- **Test.** `meshtest.TestRepeatedKeyIsConfirmedAfterItsRecipientIsRenamed`, which fails at 748df51, `meshtest.TestRepeatedKeyIsConfirmedAfterItsRecipientIsRenamed`, and `TestRepetitionSurvivesChangesOfItsRecipient`.
