# A client read `settled: no` after its retry's 202, and the message then arrived

- **Found by** an independent test of clients' records.
- **Symptom.** The relay had settled the first send shortly before the retry. The client read that event afterwards, and could not tell which send it was about.
- **Cause.** A retry has no event, and outcomes named no send.
- **Fix.** `failed` and `settled` carry the `deadline` of their send, as the 202 does.
- **Cost and limits.** Clients must compare the two. A changed clock [shifted the deadline](../deadlines/outcome-names-other-deadline.md) at first.
- **Test.** `meshtest/timing.TestSettlementBeforeARetryNamesTheEarlierSend`, whose script failed at 748df51, and `TestOutcomeNamesTheDeadlineOfItsSend`.
