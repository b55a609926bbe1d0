# retire called the only copy of another relay's log safe to delete

- **Found by** an independent test of the operator's tools.
- **Symptom.** A relay lost its data directory, and its primary replica retired before the restore. None of 20 saved messages arrived.
- **Cause.** `retire` looked only at the hosted accounts.
- **Fix.** It also refuses while the owner of a held log is not linked, does not answer, or has not resumed its writes. A replica cannot read the membership, so this covers second replicas too, and a relay that has left for good needs `--abandon-logs`. An owner that fails between the last keepalive, at most 8 s before the command, and its own failover is a second, simultaneous fault.
- **Cost.** While the owner of one held log is absent, `retire` is refused without `--abandon-logs`, which is an upgrade step.
- **Test.** `meshtest.TestRetirementKeepsTheOnlyCopyOfAnAbsentRelaysLog`, which fails without the fix. A first version checked only the link, which outlives its peer by 17 s.
