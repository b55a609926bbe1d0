# An old data directory revoked tokens that clients held

Superseded: [the markers are gone](../../token-issue.md), with the scripts that needed them.

- **Found by** an independent test of [the fix for unissued tokens](killed-create-leaves-token.md), which caused it.
- **Symptom.** A relay started from a copy that was taken while a token request awaited its commit. That token got 401 for good.
- **Cause.** The copy had the request's marker, from which the start inferred that no response had followed.
- **Fix.** Markers are beside the volatile marks, which no restore of a disk includes. The cost is that a power loss during the request leaves its token, as a lost response does. A snapshot with memory has the marker, which was [another bug](restored-memory-revokes-issued-token.md).
- **Test.** `scenarios/old-data-directory-revokes-issued-token`.
