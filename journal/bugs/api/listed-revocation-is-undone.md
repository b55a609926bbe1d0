# Reads showed changes that a restore then undid

- **Found by** an independent tester of the core.
- **Symptom.** On a relay that was cut off, a revocation, a block and a retry got 503, and reads showed all three. After the loss of its disk, none had happened.
- **Cause.** Reads used memory, which changes when a record is appended.
- **Fix.** A read of tokens, blocks, preferences or a restriction waits for the commit if that account has an uncommitted setting. So does the status of a message with an uncommitted retry. That holds for the operator's reads too.
- **Cost.** Those reads wait for up to 10 s, and then get 503. Other accounts' reads, other statuses and events do not wait.
- **Test.** `meshtest.TestReadsShowNoUncommittedRevocationBlockOrRetry`.
