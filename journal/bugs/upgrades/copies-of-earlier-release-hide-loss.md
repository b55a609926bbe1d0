# A group's copies from before the upgrade were served as current

- **Found by** an independent check of the [rule for restored voters](../../restored-voters.md).
- **Symptom.** Without `declare-restore`, whose help called it unnecessary after `tar`, revoked tokens worked again.
- **Cause.** dc4c931b writes no origin files.
- **Fix.** For logs without one, a start asks the stamp of the host's own log, and records a copy before that log accepts it. The help asks for the command at every machine of a group.
- **What failed.** The first test copied a group that was 4 s old, whose hosts had saved no stamp yet. Such a copy still needs the command: to distrust it would stop intact groups.
- **Cost.** None.
- **Test.** `TestLogsWithoutOriginsWaitOnlyIfTheyAreCopies` fails without it.
