# A returning relay was not told of an account that had joined beside it

- **Found by** `overlay.TestSuccessorCorrectsOutdatedEntries`.
- **Symptom.** After a pause or a partition, a bulk relay lacked the entry for its new nearest neighbour until a probe found it. Messages that reached the account through that relay failed as absent, and were retried.
- **Cause.** A slot is confirmed without a request if the account at the next rank returns and its entry is a nearest one. That entry can be the nearest of another account, if this one joined during the silence.
- **Fix.** Only a slot that has had that neighbour before needs no request.
- **Cost.** One link request for each such account.
- **Test.** `overlay.TestAccountThatJoinsDuringASilenceTellsItsReturningNeighbour`, which fails without the fix. The rule is as old as dc4c931b, but that seed passes at f2f5a60f, whose random numbers differ.
