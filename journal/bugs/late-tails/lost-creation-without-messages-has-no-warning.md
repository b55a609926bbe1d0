# A lost creation without messages joined another without a warning

- **Found by** a mesh test that varied a history of the [random test](../../owners-in-late-tails.md#random-runs-on-processes).
- **Symptom.** The list showed only "created or imported" and some blocks, and `quarantine apply` gave those to the account's next creation.
- **Cause.** The only warning was the count of withheld messages.
- **Fix.** If that is 0, the list has `other_creation`. Omitting the settings instead would drop them where both creations have one owner.
- **Cost.** One optional field in the API.
- **Test.** `meshtest.TestQuarantineWarnsOfALostCreationWithoutMessages` needs that field.
