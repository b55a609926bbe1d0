# A queued account list restored a withdrawn entry

- **Found by** `overlay.TestRingConvergesAfterRandomFaultsAndSuccessions`, in 8 of 400 seeds at f2f5a60f.
- **Symptom.** A relay had a far entry for an account that its host had deleted or moved, until a check of the claim removed it. A message that used the entry took a detour or a retry.
- **Cause.** An exchange's far ranks wait for the background. A withdrawal that arrived meanwhile found no entry, and the list then made one. A successor would inherit it.
- **Fix.** While lists are queued, the matcher remembers withdrawals and skips those accounts.
- **Cost.** None measured.
- **Test.** `overlay.TestWithdrawalOvertakesAQueuedAccountList`, which fails without the fix.
