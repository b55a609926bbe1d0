# One stalled export kept a shard down during its handover

- **Found by** an independent check of dc4c931b.
- **Symptom.** An owner stopped reading an export, and the leader was drained. The shard saved nothing for 28 s.
- **Cause.** The handover closed the term before it transferred the leadership, and closing waited for the export's write, which only its own timeout ended.
- **Fix.** A transfer's read or write ends with its request's context. The handover also waits at most 500 ms for the term to close, whatever delays that. On real processes the longest gap was 0.5 s, without a refusal.
- **Cost.** A handover breaks off exports and imports, which the client repeats.
- **Test.** `meshtest.TestStalledImportDelaysNoHandover` fails without the interruption.
