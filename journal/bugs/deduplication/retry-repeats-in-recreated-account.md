# A retry was seen twice after its recipient was created again

- **Found by** an independent test of clients' records. An independent test of the core showed the two other symptoms.
- **Symptom.** A message was read, its receipt was lost, and the account was created again. `retry` added a second copy, or ended in a false `no`. And every new account answered `forgotten` about messages from before its first request.
- **Cause.** The new home cannot know what the former one received. It guessed its own age from its first request, accepted older messages all the same, and the retry dropped its timestamp.
- **Fix.** A message names the recipient's key that it was first sealed for, and a retry keeps that and its timestamp. A home that never held the key answers `forgotten`; any other knows the outcome. The tag is in bits that earlier programs ignore.
- **Cost.** About 4 bytes in each record and request. A retry that would have been the first copy is refused too; its sender must send a new message.
- **Test.** `meshtest/timing.TestRecreatedRecipientNeitherDeniesNorRepeatsAMessage`, whose script failed at 748df51, `meshtest/timing.TestRecreatedRecipientNeitherDeniesNorRepeatsAMessage`, `meshtest/timing.TestUnknownOutcomeIsSettledAfterAnEpochChange`, and the tests of created accounts in `hosting_test.go` and `dataloss_test.go`. Automatic retries were [fixed later](auto-retry-repeats-in-recreated-account.md).
