# An earlier lineage counted as an import

- **Found by** an independent test of the redirect's fix.
- **Symptom.** A relay that had hosted a deleted account of the same ID said that it had imported an export, which blocked the redirect.
- **Cause.** It compared the move counters of two lineages.
- **Fix.** Another lineage counts only while it is active there, because an account that lost its keys can continue under one.
- **Cost.** None in speed or format. Another lineage that is active at the destination can still block the redirect.
- **Test.** `meshtest.TestImportOfAnEarlierLineageDoesNotPreventACancellation`.
