# After two losses, the later tail hides the earlier one's settings

- **Found by** an independent test of the merge of late settings.
- **Symptom.** A confirmed token stayed invalid and a block absent, although their tail was fetched.
- **Cause.** One watermark, `MergedThrough`, serves all generations.
- **Fix.** [Each setting has a version](../../late-settings.md), so there is no watermark. One for each generation was rejected: the earlier tail would overwrite the later one's changes.
- **Cost.** That of [the versions](../../late-settings.md).
- **Test.** `scenarios/later-tail-hides-settings-of-earlier-tail`, `TestLateTailsMergeSettingsInAnyOrder`.
