# A wiped or unreachable machine could not join again

- **Found by** an independent check of dc4c931b, as two bugs.
- **Symptom.** A removed machine with an empty disk went on serving, and one that had joined with a wrong address waited without end. Both got 409 from the next `group join`.
- **Cause.** A machine learned of its removal only through its roster, which needs a log and a connection from the others.
- **Fix.** The answer to a ping says so, once the sender is in no log. A machine without a log may repeat its join, and keeps its ID. A command that sees no progress for a minute ends with the cause.
- **What failed.** The repeated join found its own port in use if `--listen` differed. Closing the link to force a new greeting was rejected, because it would break forwarded requests.
- **Cost.** A new frame kind, which dc4c931b takes for the ordinary answer. While a shard has no leader, nobody is told.
- **Test.** `TestRemovedMachineJoinsAgain` and `TestJoinWithAWrongAddressEndsWithTheCauseAndCanBeRepeated` fail without it.

The random test of procedures then found two faults of a repeated join. It held the mutex that saves addresses while it waited for the group, which
stalled that machine's incoming links. And a relay that had just rebooted was told to start from `init`, although it only had to wait.
