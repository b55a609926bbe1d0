# A lost deletion was not listed if the next creation had ended too

- **Found by** an independent test of 2edab1ba.
- **Symptom.** The lost records deleted an account, created it and deleted it again. The quarantine was empty, and the revived account went on receiving. If the second creation had moved, `apply` served it at its former home.
- **Cause.** Each later home replaced the plan's ending, and only the served lineage could give a new one.
- **Fix.** The end of a successor ends the served account too (`isEndedBy`).
- **Cost.** None.
- **Test.** `meshtest.TestLostEndOfASecondCreationEndsTheRevivedAccount` fails without the fix.
