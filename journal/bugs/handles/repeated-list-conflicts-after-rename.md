# A repeated key of a list got 409 after a rename

- **Found by** an independent check of the TypeScript client.
- **Symptom.** The client sent a list by IDs, and repeated it by handles, of which one had been renamed. It got 409, so it could not learn the outcome.
- **Cause.** The names of a list were resolved only in the active epoch, and a single name in every held one.
- **Fix.** A list is tried in every held epoch too.
- **Cost.** One hash of the content for each held epoch that is tried. Once the former epoch is dropped, such a repetition still gets 409.
- **Test.** `delivery.TestListThatWasSentByIDsIsRepeatedByFormerHandles`, which fails without the fix.
