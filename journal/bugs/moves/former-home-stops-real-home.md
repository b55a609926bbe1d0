# A former home that holds the key stops the real home

This bug is **open**.

- **Found by** a comparison of the promises with those of 748df51. It is the cost of [stopping a home that has lost a conflict](../late-tails/data-loss-revives-moved-account.md).
- **Symptom.** An account moves from A to B. A has not discarded it, and takes it back with `--redirect --force`. B then answers the owner with 403 and `moved_to`, so an unread message cannot be read. At 748df51 that read succeeded.
- **Cause.** B takes any valid claim with a higher move counter as a later home.
- **No fix exists.** B gets the same inputs as after a forced redirect that the owner asked for: a claim that the account's key has signed. `meshtest.TestSupersededHomeRedirectsClientsAndHandsOverItsMessagesAtTheDiscard` requires 403 for that, also with an unread message. A B that went on serving would confirm messages into a mailbox that nobody reads, as 748df51 did, and one that served only reads would hide the move from a client that only reads.
- **Reads are not safe either.** B learns of no revocation at the later home, so a read there would admit a revoked token. Nor can A refuse: its operator uses the same command when B is gone for good.
- **Why the earlier fix stays.** That bug lost messages silently. This one deletes nothing, and `rotate-key` at B ends it (`meshtest.TestRotatedKeyReclaimsASupersededAccount`). Rotating the key right after the import prevents it.
- **Test.** `scenarios/former-home-stops-real-home` is an expected failure.
