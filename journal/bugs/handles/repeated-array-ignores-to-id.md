# A repeated key with an array ignored another `to_id`

- **Found by** an independent check of dc4c931b.
- **Symptom.** The repetition got 202 although its `to_id` named another account, if any other name had `""`.
- **Cause.** Equal names sufficed unless every name had an ID, since an unchecked name may have been renamed.
- **Fix.** If only some names have an ID, the hash of the names in the message's ID covers those IDs too.
- **Cost.** After a rename of an unchecked name, such a repetition must have the same `to_id` as the original, and gets 409 if dc4c931b saved that.
- **Test.** `delivery.TestRepeatedListMustExpectTheSameAccounts`, which fails without the fix.
