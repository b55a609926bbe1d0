# Applying a quarantined restriction deleted a later history

- **Found by** an independent test of dc4c931b.
- **Symptom.** `quarantine apply` of a lost restriction reset `history_days`, which the owner had set since the loss, and so deleted the history.
- **Cause.** One record has the restriction and all preferences, and all its fields were applied.
- **Fix.** A preference that the owner chose in a later incarnation stays.
- **Cost.** A lost preference no longer replaces a later choice. A restriction has no such stamp, so a lost record still replaces a later one, as `quarantine list` shows beforehand.
- **Test.** `meshtest.TestQuarantinedRestrictionDeletesNoLaterHistory`, which fails without the fix.
