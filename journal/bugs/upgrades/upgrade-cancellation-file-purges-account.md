# An earlier version's cancellation file purged the account

- **Found by** an independent test of the operator's tools, as a lead.
- **Symptom.** After an upgrade between the export and the import that cancel a move, a truncated file left 0 of 20 messages, and a whole one lifted a suspension.
- **Cause.** Such a file lacks the [mark of a cancellation](../moves/returning-export-imported-as-cancellation.md), so it was imported as any other, which purges the relay's copy first.
- **Fix.** While a relay holds an export to itself, it refuses an unmarked file with the same move counter, and names the next step. Taking it for a cancellation would ignore another home's export.
- **Cost.** That export must be repeated after the upgrade.
- **Test.** `scenarios/upgrade-cancellation-file-purges-account`, which fails without the fix from both earlier releases.
