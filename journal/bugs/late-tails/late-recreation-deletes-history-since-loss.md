# A late recreation deleted the history since the loss

- **Found by** an independent check of dc4c931b, and listed as a known issue of f2f5a60f.
- **Symptom.** A tail that deleted an account and created it again removed its whole history.
- **Cause.** A recovered message of the former owner can be anywhere in it, so it was cleared. But a kept event has its stamps, as one in the mailbox does.
- **Fix.** The floor rises to the loss, and the rest passes the mailbox's test. The former owner's `history_days` stays if events remain, because its reset would delete them.
- **Cost.** A replacement reads the account's history since the loss in one step. That was not measured with a large one.
- **Test.** `meshtest.TestLateRecreationDeletesOnlyTheFormerOwnersHistory` fails without the fix.
