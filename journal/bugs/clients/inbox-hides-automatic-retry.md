# inbox printed a message that was still being tried as a final failure

- **Found by** an independent test of the clients and connectors.
- **Symptom.** The text was the same with and without `retry_until`, so a user would send the message again, and it was seen twice.
- **Cause.** `describeEvent` omitted `retry_until`, `deadline` and the reason of `settled`.
- **Fix.** It prints all three.
- **Cost.** The text of outcome lines changes, which affects scripts that parse it instead of `--json`.
- **Test.** `meshtest.TestInboxTellsAnAutomaticRetryFromAFinalFailure`, which fails without the fix.
