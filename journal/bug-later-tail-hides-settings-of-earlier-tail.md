# After two losses, the later tail hides the earlier one's settings

- **Found by** an independent test of the merge of late settings.
- **Symptom.** A confirmed token stayed invalid and a block absent, although their tail was fetched.
- **Cause.** One watermark, `MergedThrough`, serves all generations.
- **Fix.** Open, and none was attempted. A watermark for each generation would cost a longer record.
- **Test.** `scenarios/later-tail-hides-settings-of-earlier-tail`, an expected failure.
