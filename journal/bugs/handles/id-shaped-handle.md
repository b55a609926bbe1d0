# A handle in the form of an ID redirected messages and blocks

- **Found by** an independent test of the clients and connectors.
- **Symptom.** A user took another account's 32-digit ID as its handle. While that account was unlisted, replies to its `from_id` reached the user. While it was listed, a reply to or a block of the user's `from` hit that account.
- **Cause.** Handles and IDs share one namespace. `FindName` preferred a listed ID and otherwise took the handle, while events showed the handle.
- **Fix.** A name of 32 hexadecimal digits is always an ID. An account with such a handle is shown by its own ID in events, block lists, addresses and `whoami`.
- **Cost.** A client that names an account by such a handle gets 404, or 403 for its own, and must use the ID. The changelog has the step. An operator's command still finds a hosted account by the handle that it was created with, if no hosted account has that ID.
- **Rejected.** Keeping the fallback: a relay cannot tell the ID of an account that left long ago from a handle. Refusing such handles at import: one user could stop publishing.
- **Test.** `meshtest.TestHandleThatIsTheIDOfAnUnlistedAccountTakesNoneOfItsMessages` and `meshtest.TestSenderOfAnEventIsNamedRightlyIfItsHandleIsAnotherAccountsID`, which fail without the fix.
