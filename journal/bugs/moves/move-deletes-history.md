# A move deleted history, and reported success

- **Found by** an independent check of dc4c931b.
- **Symptom.** A move to a relay with a 200 MB disk kept 2,154 of 4,000 events. `retire` and `group adopt` discard the source's copy by themselves.
- **Cause.** An import did not count its history, which was evicted afterwards. It also replaced an active account that had only a history, and a start kept an unfinished import that had only one.
- **Fix.** An import whose history exceeds the histories' budget is refused, and so is one over an active account's history. Rebalancing checks that budget too.
- **Cost.** As with too much mail, the account is offline until the import is repeated or the export is redirected.
- **Test.** `meshtest.TestImportOfAHistoryThatDoesNotFitIsRefused`, `TestAdoptionOfAHistoryThatDoesNotFitIsRefused` and `delivery.TestImportDeletesNoHistoryOfAnActiveAccount`, which fail without the fix.
