# A lost data directory left a token that no client held

Superseded: [the markers are gone](../../token-issue.md), with the scripts that needed them.

- **Found by** an independent test of [the fix for unissued tokens](killed-create-leaves-token.md).
- **Symptom.** The token returned from the replica, and was never revoked.
- **Cause.** Its marker was lost with the directory.
- **Fix.** [Markers are in memory](old-data-directory-revokes-issued-token.md), at the same cost.
- **Regression.** The fix for markers after a rollback took a missing data directory for one, which CI found. Only an outdated directory counts now.
- **Test.** `scenarios/lost-disk-leaves-unissued-token`.
