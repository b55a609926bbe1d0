# A late tail was dropped after its account had moved

- **Found by** an independent test of the operator's tools.
- **Symptom.** Delivered messages that turned up after `accept-data-loss` were discarded with an error in the log. Revocations were dropped too, so a revoked token stayed valid.
- **Cause.** A late record was applied only to an account that the same log served.
- **Fix.** It is logged as stranded, and sent to the account's present home, which absorbs it as a late tail and answers after its commit. The request is one of the account to itself, so it needs no new route or trust. A discard keeps that one pair key on a relay that has had a data loss. Keeping it everywhere was rejected, since a former home's disk could then add to the mailbox for good.
- **Cost.** Two record kinds and one request kind. Stranded records stay in memory until they are handed over. They cannot be sent after the new home has rotated the key, or if the loss was unknown at the discard and the tail has no key; `status` reports them, and `retire` refuses. A key that only the tail has does not follow a moved account.
- **Test.** `meshtest.TestLateTailFollowsAnAccountThatHasMovedSinceTheLoss`, `TestStrandedRecordsSurviveCompactionAndArriveOnceInOrder`, `TestLateRevocationAndSendFollowAMovedAccount`.
