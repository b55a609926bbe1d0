# A restored process that was stopped before it reached a peer revoked an issued token

Superseded: [the markers are gone](../../token-issue.md), with the scripts that needed them.

- **Found by** an independent test of [the fix for restores with memory](restored-memory-revokes-issued-token.md).
- **Symptom.** The operator restarted a restored relay while it was cut off, and a token that a client held got 401 for good.
- **Cause.** Only a process that learned of the later run deleted its markers. The next start trusted them, although it found the rollback itself.
- **Fix.** A start that finds evidence of a rollback on any shard drops the markers of earlier runs.
- **Open.** If nothing was committed after the token, no evidence exists: disks, markers and replicas equal those after a kill just before the response, whose token [must be revoked](killed-create-leaves-token.md). The evidence is also lost if the relay is killed within a second of that recovery.
- **Cost.** A token whose request a crash interrupts stays if the relay then starts from a restored or damaged directory, as after a lost response.
- **Test.** `scenarios/stopped-restored-memory-revokes-issued-token`. `scenarios/undetected-rollback-revokes-issued-token` is an expected failure.
