# Remembered pairs took all storage

- **Found by** an independent check of dc4c931b.
- **Symptom.** With a log of 48 MiB and about 200,000 pairs, a relay with empty mailboxes deleted its histories and refused every message for an hour. `status` had no problem.
- **Cause.** The indexes are subtracted from the mail's limit, but pairs and their message IDs were bounded only by a count.
- **Fix.** Both are bounded by the capacity, with a reserve for each recipient, and `status` reports the shortage. Mail keeps an eighth of the capacity in any case.
- **Rejected.** Dropping pairs early, as a nearly full table does. A disk that is briefly full would then make automatic retries `forgotten`.
- **Cost.** On such a log, an account with many pairs gets no message from a new sender until some expire.
- **Test.** `delivery.TestPairsLeaveSpaceForMailAndHistory`, which fails without the fix.
