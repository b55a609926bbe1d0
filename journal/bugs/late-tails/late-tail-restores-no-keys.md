# A late tail restored no keys

- **Found by** an independent reading of the code.
- **Symptom.** Accounts that were created or rotated in the lost records stayed without their keys.
- **Cause.** `HandleLateRecord` ignored home records.
- **Fix.** Merging each as a newer backup was tried first, and [caused further bugs](late-tail-revives-deleted-account.md). The preview now summarises each account, and the summary is applied once, before its events.
- **Cost.** While it absorbs a tail, the relay keeps a summary of each of its accounts in memory. Not measured.
- **Test.** `scenarios/late-tail-restores-no-keys`, `TestLateTailRestoresKeysExceptThoseOfDeletedAccounts`.
