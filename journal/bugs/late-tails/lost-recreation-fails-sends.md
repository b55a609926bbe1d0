# An account whose recreation was lost could not send to its recent correspondents

- **Found by** an independent check of a client record.
- **Symptom.** After `accept-data-loss`, sends failed at once as `forgotten`, with a notice, to peers that the account had written to since its recreation. It still received.
- **Cause.** The log has the deleted account, so the key in the keys directory continues that lineage, as a rotated one does. A peer had seen the new lineage, and accepted another only from a later epoch. A late tail that restores the new lineage has the same effect in reverse.
- **Fix.** An epoch lists one key of an account, so two lineages that send in one epoch are the same creation. The recipient takes them as one. A lower move counter is rewound, as after any data loss. The next epoch replaces the lineage, but only by a message with no pending predecessor, which would otherwise become `forgotten`.
- **Rejected.** Taking the directory's lineage at the sender. The same files result when an operator restores old keys and creates an account that the log already has, whose sends would then fail, and a late tail would no longer purge the deleted account.
- **Cost.** If a new lineage's first message is overtaken, the others are answered "busy" and repeated instead of buffered. An outcome that is still unsettled at the replacement ends as `forgotten`.
- **Test.** `meshtest.TestAccountWhoseRecreationIsLostReachesItsCorrespondents`, `TestSenderWhoseRecreationIsLostAndRegainedReachesItsPeer` and `TestMessagesAfterALostRecreationOutlastAnEpochChange`.
