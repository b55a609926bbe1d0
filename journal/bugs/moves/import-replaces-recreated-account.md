# An earlier lineage's export replaced the live account

- **Found by** an independent test of the operator's commands.
- **Symptom.** An account was created again while its relay was down. That relay returned and retired to the new home. The import purged the live account's tokens and block list, and the lost lineage's token read its new messages.
- **Cause.** An import protected an account of another lineage only while it had events or pending sends, and kept its key as an earlier one.
- **Fix.** An import is refused if the export lacks the latest local key, and the local account is served: its enrolment may be under way, so the active epoch cannot decide. A retired copy of another lineage is replaced only by an export that has the listed key.
- **Cost.** To import over such an account, the operator deletes it first.
- **Test.** `meshtest.TestExportOfAnEarlierLineageIsRefusedAndCanBeCancelled`.
