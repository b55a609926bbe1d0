# An intact group advised `accept-data-loss`

- **Found by** an independent check of dc4c931b.
- **Symptom.** A machine with a new address advised it while the others served. The advice also reached accounts in 503s and `/readyz`, and a follower reported a lost majority for 100 ms of each failover.
- **Cause.** One text served every missing voter and every reader. A follower hears other followers only after its first query.
- **Fix.** An outage has a cause for everybody, and a remedy for the operator after 3 s. That names the command only for machines that no running one reaches, and otherwise the link that is missing. A follower allows three rounds of queries.
- **Cost.** A lost majority is diagnosed 300 ms later. A changed address still needs an edit of `group.json`.
- **Test.** `TestReaddressedMachineNamesItsAddress`, `TestRestoredMajorityWaitsForAnAcceptedLoss` and `group.TestFollowerDiagnosesAnElectionAfterLosingItsLeader` fail without it.

A later check changed all addresses at once. No machine can then reach another, or tell that from their loss. The remedy and the guide now name
`others` in `group.json` first, and `TestGroupWithOnlyNewAddressesNamesTheStep` follows that step.
