# A group's outage had a cause that nothing had shown

- **Found by** two leads of testers, which package tests then reproduced.
- **Symptom.** The only survivor of three said "a majority is reachable, but no leader is". A group that had just been formed said that most voters "have an empty or restored disk". Both corrected themselves within a second, times the timeout factor.
- **Cause.** For 300 ms after its leader's timeout, and 900 ms after a start, a member assumes an election, since the others' answers are on their way; the text stated that as a fact. A leader whose process had ended
  counted as reachable for the whole scaled timeout. Every new member starts with an empty log, and its queries from that time counted for 600 ms, although it had copied the log meanwhile. The creator counted itself too.
- **Fix.** The assumption has a text of its own, and an ended leader is unreachable. A restored member's query counts only if no leader has been heard since, and the creator is not restored.
- **Cost.** Reports have one more field, which earlier releases ignore.
- **Tests.** `group.TestSurvivorNeverClaimsAReachableMajority`, `TestEndedLeaderIsNoPartOfAReachableMajority` and `TestNewGroupReportsNoRestoredDisks`, which all fail without it.
