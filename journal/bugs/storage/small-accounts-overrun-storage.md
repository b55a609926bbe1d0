# One large message from each of many small accounts filled the log

- **Found by** an independent test of the fix for [outcome events](outcome-events-overrun-storage.md).
- **Symptom.** With 900 accounts and a `max_held_bytes` of 16 MB, one message of 16 kB each from 568 of them made the others get 429.
- **Cause.** An account's last message may exceed its allowance, which was smaller than one message here. Since that fix, the total had no other bound.
- **Fix.** Once the total is at its limit, a message above 1 KiB must fit the allowance, whether it is sent or received. Large messages then get 429 or wait on such a relay, and small ones go on.
- **Cost.** On a full relay with small allowances, a message above 1 KiB gets 429 or waits, even for an account that holds nothing.
- **Test.** `meshtest/storage.TestOneLargeMessageOfEachSmallAccountLeavesOthersTheirStorage`, which fails without the fix and at 748df51, and `TestLargeMessagesOfManySmallAccountsLeaveSpaceForOthers`.
