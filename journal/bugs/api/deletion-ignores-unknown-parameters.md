# A deletion ignored unknown query parameters

- **Found by** an independent check of dc4c931b, from the journal.
- **Symptom.** `DELETE …/tokens/ID?dry_run=true` revoked the token.
- **Cause.** Only the deletion of history refused a query.
- **Fix.** Every `DELETE` refuses a parameter that the API does not have.
- **Rejected.** Refusing them on every request. Cache busters and gateways add parameters to programs that work today, and a later client could not send an optional one to an earlier relay.
- **Cost.** A program that adds its own to a `DELETE` gets 400. The released clients add none.
- **Test.** `meshtest.TestDeletionWithAnUnknownParameterDeletesNothing`, which fails without the fix.
