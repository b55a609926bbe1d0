# A lost data directory left a token that no client held

- **Found by** an independent test of [the fix for unissued tokens](bug-killed-create-leaves-token.md).
- **Symptom.** The token returned from the replica, and was never revoked.
- **Cause.** Its marker was lost with the directory.
- **Fix.** [Markers are in memory](bug-old-data-directory-revokes-issued-token.md), at the same cost.
- **Test.** `scenarios/lost-disk-leaves-unissued-token`.
