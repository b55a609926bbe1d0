# An account whose recreation was lost cannot send to its recent correspondents

- **Found by** an independent check of a client record.
- **Symptom.** After `accept-data-loss`, sends fail at once as `forgotten`, with a notice, to peers that the account had written to since its recreation. It still receives.
- **Cause.** The log has the deleted account, so the key in the keys directory continues that lineage, as a rotated one does. A peer has seen the new lineage, and accepts another only from a later epoch. The tail restores the new lineage.
- **Fix.** Open, and none was implemented. The same files result when an operator restores old keys and creates an account that the log already has. Taking the directory's lineage would then fail that account's sends in the same way, and a late tail would no longer purge the deleted account's mailbox and tokens. A fix needs a lineage for each key, in the log and in exports.
- **Test.** `scenarios/lost-recreation-fails-sends`, an expected failure.
