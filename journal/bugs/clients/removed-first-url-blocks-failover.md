# A client never left a removed machine that was its first URL

- **Found by** an independent test of the clients at e187379c.
- **Symptom.** With the URLs of a running removed machine and of three healthy ones, every send got 503, in both libraries and the command line.
- **Cause.** A removed machine gets a relay ID of its own. The client kept the ID of the first answer, and took the real machines for another relay.
- **Fix.** Until a machine has shown a leader, a URL that the caller gave may have any ID. A learned URL must still have that of the machine that listed it.
- **Cost.** A caller that names another relay's URL by mistake sends it the token if the first machine has no leader, as it already did if that was down.
- **Test.** `client.TestOtherURLsServeAClientWhoseFirstMachineWasRemoved` and its equivalent in `client.test.ts`, which fail without the fix.
