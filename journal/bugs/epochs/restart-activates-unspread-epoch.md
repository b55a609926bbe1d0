# A restart activated an epoch that no peer held

- **Found by** an independent test of the core.
- **Symptom.** A relay that alone held a new epoch rightly stayed in the old one. After a restart it activated the new one, said that it was ready, and none of its messages arrived.
- **Cause.** A relay without an active epoch, or with an empty survey, took any loaded epoch that was due.
- **Fix.** After a start a relay resumes the epoch that it had adopted, and activates a later one only once peers have answered, unless it knows no peer or has no earlier epoch. The peers' last answer stays in force when their links end. Refusing every activation without a survey was tried first, and kept a relay that is alone from ever advancing (`TestRelayCatchesUpAcrossKeyRotations`).
- **Cost.** After a start, a later epoch is activated only once peers have answered, and then [up to 10 s later](first-answer-activates-unspread-epoch.md).
- **Test.** `scenarios/restart-activates-unspread-epoch`, which fails at 748df51.
