# The console lost drafts and unsent messages when its account was renamed

- **Found by** an independent test of the clients and connectors.
- **Symptom.** It asked for a new sign-in, said that typed text is kept, and then showed none.
- **Cause.** Requests and stored values used the typed handle.
- **Fix.** Both use the ID from `whoami`, so a rename no longer ends the session. Values that an earlier version stored by handle are moved to the ID.
- **Cost.** The keys in the browser's storage change, so an earlier console does not find the moved values.
- **Test.** `TestConsoleKeepsUnsentTextWhenItsAccountIsRenamed`, which fails without the fix, and `TestConsoleLoadsTheValuesThatAnEarlierVersionStoredByHandle`.
