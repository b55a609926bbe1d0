# A restart forgot which key an automatic retry was first sent to

- **Found by** an independent test of [the fix for recreated recipients](auto-retry-repeats-in-recreated-account.md).
- **Symptom.** A message arrived at a recipient that was created again, and its sender was killed before the receipt. The first home returned with `rotate-key`. It stored a second copy, or answered "no".
- **Cause.** The message took the key of its first attempt in memory only, so after the restart it named the first home's key again.
- **Fix.** If the key differs, the message's record is appended again with it, and committed before the attempt.
- **Cost.** After a recipient's change of key, its untransmitted backlog is written once more, with one commit for every 64 messages. With a full disk it keeps the former key, so a recipient that has lost that key refuses it.
- **Test.** `meshtest/timing.TestAutomaticRetryUnderAnInterimKeyIsNotRepeatedAtTheFirstHome`. `TestOverdueBacklogDrainsAfterAKeyRotation` covers the ordinary case.
