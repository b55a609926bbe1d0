# A superseded copy sent the next owner's message to the former one

- **Found by** the [random test on processes](../../owners-in-late-tails.md#random-runs-on-processes), with old keys twice.
- **Symptom.** One loss hid a recreation, and a second the revived account's move. The first tail sent the next owner's message to the new home, where the former owner's token stayed valid.
- **Cause.** The copy had been superseded under the move counter at which the tail ends its lineage. The relay took that end for the move, and so sent no replacement.
- **Fix.** If the tails delete the lineage under that counter, the move is of another branch, and the replacement precedes the messages.
- **Cost.** None.
- **Test.** `meshtest.TestLostRecreationRevokesTheTokensAtTheHomeOfASecondLostMove` fails without the fix.
