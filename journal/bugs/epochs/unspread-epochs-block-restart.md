# Unspread epochs kept a restarted relay from activating any

- **Found by** an independent test of the fix of [unspread epochs](restart-activates-unspread-epoch.md).
- **Symptom.** With 32 epochs that no peer could download, a restarted relay stayed without an active one.
- **Cause.** It loaded the newest first, and reached `max_epochs` before the adopted one.
- **Fix.** Until an epoch is active, the last slot is kept for the newest adopted one. Loading that one first would have delayed every relay that returns after a long absence.
- **Cost.** Until an epoch is active, later ones have one slot fewer.
- **Test.** `scenarios/unspread-epochs-block-restart`, which fails at 748df51.
