# An import without `--previous` removed every sign-up

- **Found by** an independent check of dc4c931b.
- **Symptom.** The guide suggested omitting it after great growth. Every sign-up left the graph, and neither the import nor the signer warned.
- **Cause.** The previous snapshot is their only listing, and they were under 10% of the enrolled accounts, which is what a signer checks.
- **Fix.** A summary counts the pooled accounts. A signer refuses a snapshot that has lost over 10% of them, and so does an import that would overwrite such a snapshot. `--allow-shrink` confirms both. Those that the publisher has removed since the base still count.
- **Cost.** A ledger of dc4c931b has no count, so the signer's check starts with its second signature after the upgrade.
- **Rejected.** Having relays request owned accounts again. That would bring back those that the publishers have removed on purpose.
- **Test.** `importer.TestImportWithoutThePreviousSnapshotRemovesNoSignUpUnasked`, which fails without the fix.
