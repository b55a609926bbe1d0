# A restore with memory and a lost data directory revoke an issued token

This was open at commit 6b503134. [Only a command revokes a token](../../token-issue.md) removed its cause.

Superseded: [the markers are gone](../../token-issue.md), with the scripts that needed them.

- **Found by** an independent test of the last fixes.
- **Symptom.** A token that had been used got 401 for good.
- **Cause.** A missing data directory [no longer counts as a rollback](lost-disk-leaves-unissued-token.md), so the start trusts the marker that the snapshot brought back.
- **Why it is open.** Counting it as one was tried, and left an unissued token after a crash with a lost disk, which takes fewer faults. A log position in the marker could tell the two apart; it was not tried.
- **Cost.** None, as nothing changed.
- **Test.** `scenarios/restored-memory-without-data-revokes-issued-token`, an expected failure.
