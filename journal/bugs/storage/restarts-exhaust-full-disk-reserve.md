# Restarts gave the notices' room to acknowledgements

- **Found by** a review of [the fix for upgrades](../upgrades/upgrade-on-full-disk-refuses-acks.md), which caused it.
- **Symptom.** On a full disk, many devices acknowledged until that was refused. Ten restarts admitted 10,931, 8,147, … 820 more. After the deadlines a revocation got 503, and the next start showed none of 6,001 notices.
- **Cause.** Every start that lacked the acknowledgements' reserve gave them a quarter of the remaining room.
- **Fix.** The rule has no state: acknowledgements leave the notices' room if the notices fit, and otherwise only the starts'.
- **Cost.** Where the notices' estimate does not fit, acknowledgements can take room that some of them would have had. Those are then [shown without a commit](../upgrades/upgrade-notices-exceed-full-disk.md).
- **Test.** `meshtest/storage.TestRestartsDoNotGiveAcknowledgementsTheSpaceOfNotices`, which fails without the fix.
