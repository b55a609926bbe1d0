# A second tail added a former owner's token that the first had left in the quarantine

- **Found by** an independent random test on processes, [repeated at 7f7df930](../../owners-in-late-tails.md#random-runs-on-processes).
- **Symptom.** After a second loss of the whole log, `reissue --all` gave a former owner's device a token of the next creation.
- **Cause.** The tail carried the pending entry, but not the marker of the creation that [the earlier fix](second-tail-carries-former-owners-records.md) relies on.
- **Fix.** A token whose latest record is a pending entry is never merged without a decision.
- **Cost.** If both creations have one owner, that device needs a new token.
- **Test.** `meshtest.TestSecondTailAddsNoTokenThatTheFirstLeftInTheQuarantine` fails without the fix.
