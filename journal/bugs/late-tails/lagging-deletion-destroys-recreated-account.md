# A lagging late tail's deletion destroyed the account that followed it

- **Found by** a review of the merge of late settings.
- **Symptom.** After a rollback of the data directory, an account that had been created again lost its key and its token when a lagging replica returned.
- **Cause.** The log served the deleted account, with the new key added from the keys directory. The copy ended with the deletion, which was repeated for both keys.
- **Fix.** The move state records the lineage that the keys directory has listed. A tail that does not know that lineage revokes the deleted account's tokens, and discards nothing.
- **Cost and limit.** The new account keeps the deleted one's mailbox and settings until a longer copy arrives.
- **Failed attempt.** Only the first token recorded that lineage. An independent test lost an account whose token had been replaced, and an imported one.
- **Test.** `scenarios/lagging-deletion-destroys-recreated-account`, `scenarios/lagging-deletion-destroys-account-with-replaced-token`, `meshtest.TestLaggingDeletionKeepsAnImportedSuccessor`.
