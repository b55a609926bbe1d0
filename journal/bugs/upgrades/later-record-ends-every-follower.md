# A later release's record ended every follower's process

- **Found by** a design review of dc4c931b, with a build whose only change was the record version.
- **Symptom.** Once the upgraded machine led a shard, both others exited, and exited again at each start.
- **Cause.** Nothing negotiated the version, and any error of a replay ended the process.
- **Fix.** [A version is written only once all machines read it](../../rolling-upgrades.md). An error or a panic in a replay ends the term, and the member goes on voting.
- **Test.** The scenarios `later-release-joins-group`, which builds a release with a new kind of record, and `upgrade-group-one-machine-at-a-time`, which starts from dc4c931b under load and lets each machine lead after each upgrade. The first fails without the version rule.
