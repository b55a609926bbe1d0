# Two voters split their votes for 25 s

- **Found by** `TestGroupFinishesRandomProcedures`, in one of 700 runs.
- **Symptom.** A leader lost power during a join, and the two other voters went through 42 terms without a winner.
- **Cause.** Their reports differed, so each took itself for the preferred successor, and both had the same campaign delay. Sending a vote request restarted that delay without the jitter of a retry, so they stayed in step.
- **Fix.** That restart has the jitter too.
- **What failed.** The first test passed on the old code: at a round trip of 2 ms, the disks' jitter separates the two.
- **Cost.** An election that follows a failed one starts up to 150 ms later.
- **Test.** `group.TestSplitVoteIsNotRepeated` fails without it.
