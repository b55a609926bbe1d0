# An expired key was delivered to no mailbox if its sender's retention was the shorter

- **Found by** an independent test of the fix of [periodic keys](periodic-key-is-dropped-indefinitely.md).
- **Symptom.** After the sender's data loss, a key that had expired there was reused with equal content. It was `delivered`, and did not arrive.
- **Cause.** The recipient judged the key's age by its own `retention`.
- **Fix.** The pair stores the shortest retention that its sender has stated, and uses that if it is below its own. It thus also applies to cancel requests, which state none, and after the sender's retention has risen by a move or a restore. The send fails as `forgotten`.
- **Cost.** One more record for each pair of a sender with under an hour. The stored value does not rise until the pair is dropped.
- **Test.** `meshtest.TestKeyThatExpiredBeforeADataLossArrivesOrFailsWithANotice` and `TestKeyThatExpiredUnderAShorterRetentionIsNotDeliveredFalsely`.
