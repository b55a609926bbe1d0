# A line that named an ID overtook a refused line that named the handle

- **Found by** an independent test of the clients.
- **Symptom.** After a 429 for a line to a handle, a line to the same account's ID was saved, so the recipient saw them in reverse.
- **Cause.** A stream kept its suspended pairs by the names as typed.
- **Fix.** It suspends a pair by its IDs. A line is also checked under its accounts' handles, because an earlier line may have been refused before an epoch listed them.
- **What failed.** At first, `resume` under one spelling ended the suspension for all. A client that takes two spellings for two pairs, as the earlier Go `Sender` does, could then reorder lines of one spelling. The refused line's spelling now stays suspended until a line with it resumes.
- **Cost.** Four lookups for each line, only while a pair of the opener's streams is suspended.
- **Test.** `meshtest.TestLineByIDDoesNotOvertakeARefusedLineByHandle`, which fails at 748df51, and `TestSuspensionCoversEveryNameOfAPair`.
