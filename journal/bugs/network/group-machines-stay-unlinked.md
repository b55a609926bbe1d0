# Two machines of a group never learned each other's address

- **Found by** a design review of dc4c931b.
- **Symptom.** Each was down while the other joined. The status showed five ready machines, but killing one other stopped a shard.
- **Cause.** An address spread only in the answer to a join, and when its machine dialled.
- **Fix.** Each report lists the machines to which its sender is linked. The receiver adds an unknown one, and takes the address of one with which it has no connection. The roster's log would have needed a new kind of entry, which dc4c931b cannot read, and a majority before two machines could find each other.
- **Cost.** Reports are larger, by one description for each machine. dc4c931b ignores the new member, and spreads no address.
- **Test.** `meshtest.TestMachinesThatMissedEachOthersJoinsLink` fails without it. `grouplink.TestReportChangesOnlyTheAddressOfAnUnconnectedMachine` covers a known machine.
