# An export during a restore lacked a rotated key

**Found by** an independent reading of the code. A test then reproduced it.

**Cause.** The export took its keys from the account store, which is corrected only after every shard has recovered.

**Fix.** Exports wait for that correction.

**Cost.** No account can be exported while any shard is blocked.

**Test.** `TestExportDuringRestoreIncludesRotatedKey`.
