# A compacted late tail lacked its revocations

- **Found by** a review of the merge of late settings.
- **Symptom.** A token that the surviving log had stayed valid after the tail, although the lost run had revoked it.
- **Cause.** The revocation of an added token deleted its state, so compaction left no record of it. Nor did it leave one of the discard before an import.
- **Fix.** Every account keeps its revocations, and the version of its last command shows an import that was trimmed. See [the rule](../../late-settings.md).
- **Cost.** Up to `tokens_per_account` more records for an account. A revocation beyond those is still lost by compaction.
- **Test.** `TestLateTailsMergeSettingsInAnyOrder`.
