# An import adopted another lineage's key

- **Found by** an independent test of the operator's commands.
- **Symptom.** An account was created again and moved to a former home that had not discarded it. A message that it had read earlier was delivered again, or settled as `no`.
- **Cause.** The import kept the stored keys whatever their lineage, and a recipient takes a key that it holds as proof that it knows all that arrived under it.
- **Fix.** An import keeps only the stored keys of its own lineage.
- **Cost.** None.
- **Test.** `meshtest/timing.TestFormerHomeDoesNotAnswerWithAKeyOfAnEarlierLineage`.
