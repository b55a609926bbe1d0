# A start waited for a witness that had seen the whole outage

- **Found by** `TestStartsAfterAPowerLossNeedNoOperator -full`: 2 of 18 starts waited for a relay that had left two minutes into their outage.
- **Symptom.** Both relays had lost power 4 s after their first start. Each waited for one witness, of which no relay had a statement.
- **Cause.** A relay names its first witnesses while it has few peers, and more 3 s later. It sent a witness at most one membership in 3 to 4 s. So the first ones still had the small membership, and a witness that knows fewer than six others does not fence.
- **Fix.** A membership that is too small for fencing does not delay the next.
- **Cost.** In a network of under seven relays, witnesses get every membership instead of the latest of 3 s.
- **Test.** `TestFirstWitnessesLeaveAStatementAfterAnEarlyPowerLoss`, which blocks without the fix. The fault test is unchanged.
