# A second tail added a former owner's token after the first had replaced that creation

- **Found by** an independent random test on processes, [in 20 of 250 accounts](../../owners-in-late-tails.md#random-runs-on-processes). 7f7df930 has it too.
- **Symptom.** The first loss hid a recreation, and the second took the tokens that were reissued to the revived owner. With the tails in that order, `reissue --all` gave that owner the next one's messages.
- **Cause.** A replacement revokes the tokens that the log has, once. The second tail's tokens follow the recreation, and so counted as the successor's.
- **Fix.** A replaced account takes no late token from a log that had lost its successor.
- **Cost.** If a replaced account suffers another loss, its present owner's lost tokens do not return either, and those devices need new ones.
- **Test.** `meshtest.TestSecondTailAddsNoTokenOfAReplacedCreation` fails without the fix.
