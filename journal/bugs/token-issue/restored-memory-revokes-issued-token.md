# A restore with memory revoked a token that a client held

- **Found by** an independent reading of [the fix for old data directories](old-data-directory-revokes-issued-token.md), and then shown with a paused process and a copy of it.
- **Symptom.** A process returned to a moment at which a token request awaited its commit. It exited, as it should, and its next start revoked the token.
- **Cause.** The request's marker is in memory, so it returned too, and the start inferred that no response had followed.
- **Fix.** A process that exits because another run has overtaken it deletes its markers.
- **Cost.** A token whose request such an exit interrupts stays, as after a lost response. A process that is stopped before it learns of the later run was [another bug](stopped-restored-memory-revokes-issued-token.md).
- **Test.** `scenarios/restored-memory-revokes-issued-token`, which failed in 2 of 2 runs without the fix.
