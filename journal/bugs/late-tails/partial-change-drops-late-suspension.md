# A change of one field dropped a late tail's other field

- **Found by** an independent review of the merge of [late settings](../../late-settings.md).
- **Symptom.** A suspension in a late tail did not return if `messages_per_hour` was set after the loss: a send got 202.
- **Cause.** One version covered the whole restriction, so the later command won for a field that it did not name. The same held for the two preferences, and for a device's name and push subscription.
- **Fix.** Each field has a version, and a command sets only those of the fields that it names. Merging by value would undo a suspension that was lifted after the loss.
- **Cost.** Two more versions in a policy record, and one in a device record.
- **Test.** `scenarios/partial-change-drops-late-suspension`, and `TestLateTailsMergeSettingsInAnyOrder`, which changes single fields.
