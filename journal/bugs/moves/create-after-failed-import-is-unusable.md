# An account created after a failed import was never served

Found by an independent test of the operator's tools.

- **Symptom.** Every request got 403, also after a restart.
- **Cause.** No new lineage began from `PhaseImporting`.
- **Fix.** A key of another lineage aborts the unfinished import, on a running relay and at a start.
- **Cost.** The import's partial data is deleted.
- **Test.** `create-after-failed-import-is-unusable`.
