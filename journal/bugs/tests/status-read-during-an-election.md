# A test read a group's status during an election

- **Found by** one failure of `meshtest.TestDeadMachineIsReportedAndReplaced`. It then failed in 12 of 120 runs at 2edab1ba, on a busy host.
- **Cause.** The killed machine leads another shard. The test read the status as soon as one leader reported the loss, which is the very tick of that shard's election. The status rightly showed the takeover.
- **Fix.** The test first requires that this shard serves again within a second. Its other assertions are unchanged, and it passed 100 of 100 runs.
