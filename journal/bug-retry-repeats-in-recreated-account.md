# A retry was seen twice after its recipient was created again

- **Found by** an independent test of clients' records. An independent test of the core showed the two other symptoms.
- **Symptom.** A message was read, its receipt was lost, and the account was created again. `retry` added a second copy, or ended in a false `no`. And every new account answered `forgotten` about messages from before its first request.
- **Cause.** The new home cannot know what the former one received. It guessed its own age from its first request, accepted older messages all the same, and the retry dropped its timestamp.
- **Fix.** A message names the recipient's key that it was first sealed for, and a retry keeps that and its timestamp. A home that never held the key answers `forgotten`; any other knows the outcome. The tag is in bits that earlier programs ignore.
- **Cost.** About 4 bytes in each record and request. A retry that would have been the first copy is refused too; its sender must send a new message.
- **Open: `auto_retry`.** Such a message is documented to go on under the new key. Its sender cannot tell a lost receipt from a message that never arrived, and the only record is lost with the key. Refusing was built and dropped: it failed the first waiting message of every correspondent after each lost key, and all of them after a restart of the sender. So it can be seen again, with the same ID, but is never settled as `no`.
- **Test.** `scenarios/retry-repeats-in-recreated-account`, which fails at 748df51, `scenarios/false-no-after-recreation`, `scenarios/new-account-outcome-is-forgotten`, and the tests of created accounts in `hosting_test.go` and `dataloss_test.go`. `scenarios/auto-retry-repeats-in-recreated-account` is an expected failure.
