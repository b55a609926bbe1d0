# A home that had not imported an export barred its cancellation

- **Found by** an independent test of the operator's tools. A search for the same mistake found the outdated home.
- **Symptom.** While a recreated account or an outdated home answered, every redirect got 409, also with `--force`. The exported messages could not be read.
- **Cause.** A trace that reached any home counted as an import.
- **Fix.** After such a trace, the old home sends [the probe of a discard](retire-trusts-former-home-of-new-key.md). A forced redirect is also refused if the copy has the listed key and the trace ends at the first destination, since an earlier version answers no probe.
- **Cost.** A redirect takes 5 s longer while an outdated home answers. Once an epoch lists a key that the new home has made, that home cannot be told from a recreated account, so `--force` can reopen the old copy. Without the listed key, it receives nothing.
- **Test.** `meshtest.TestExportOfAnEarlierLineageIsRefusedAndCanBeCancelled` and `meshtest.TestOutdatedHomeDoesNotPreventACancellation`, which fail without the fix.
