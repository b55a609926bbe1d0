# An export that was repeated after a crash kept unsent automatic retries bound

- **Found by** an independent review of [unbinding at an export](../deduplication/restart-keeps-unsent-messages-bound.md).
- **Symptom.** After such a move, a recipient that was created again refused 200 of 200 messages as `forgotten`, although at most 64 had left.
- **Cause.** The first export cleared their bindings only in memory.
- **Fix.** It appends the unbindings, as a shutdown does, and commits them with the export.
- **Cost.** At least one record for each conversation with such messages. A full log omits them.
- **Test.** `TestMessagesBoundInAdvanceAreUnboundWhenTheirSenderStops`; not run on real processes.
