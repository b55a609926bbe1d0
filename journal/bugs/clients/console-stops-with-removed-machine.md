# The console stopped when the machine that had served it was removed

- **Found by** an independent test of the clients at e187379c.
- **Symptom.** After a failover and `group remove`, the page could reach no machine, and its unconfirmed messages were stranded.
- **Cause.** The machines accepted only the origins of present members.
- **Fix.** They accept those of all machines that they have known.
- **Cost.** A page at a former machine's URL can call the API. It still needs a token.
- **Test.** `meshtest.TestConsoleOfARemovedMachineMayUseTheOthers`, which fails without the fix.
