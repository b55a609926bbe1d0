# A state column and a user named src still stopped the import

- **Found by** an independent test of [the rules for second headers](user-row-looks-like-second-header.md).
- **Symptom.** `bob,src,following` was refused if either account was unlisted.
- **Cause.** The value `following` counted as a column name.
- **Fix.** A name that another row has at the same position is a value.
- **Cost.** Such a value that occurs only beside such handles is still refused, until they are listed.
- **Test.** `command.TestUsersValuesThatLookLikeAHeaderStopNoImport`.
