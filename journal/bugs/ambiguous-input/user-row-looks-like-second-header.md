# A user's row stopped the import as a second header

- **Found by** an independent test of the fixes for second headers, which caused it.
- **Symptom.** Rows such as `bob,src,following` and `user_name,3,ID` were refused, whatever the accounts file listed.
- **Cause.** The check counted any field, also handles and ignored text that users choose.
- **Fix.** It is replaced by one for each file. A follow of listed accounts is always data. An account is refused only if its handle and its id both name columns, and that id is not published. Enrolments [are checked](later-header-drops-enrolments.md) only outside the graph.
- **Cost.** A second header passes in an accounts file without ids and stakes, as an account.
- **Test.** `command.TestUsersValuesThatLookLikeAHeaderStopNoImport`.
