# A notice in transit rewound its cursor

- **Found by** an independent test of the fixes of superseded homes.
- **Symptom.** In the first move after a data loss, a read after the notice repeated every event since that loss.
- **Cause.** The notice's move counter, the last skipped one, counted as lost.
- **Fix.** The lost counters end below it.
- **Cost.** None; one bound of a range changed.
- **Test.** `meshtest.TestNoticeInTransitDoesNotRewindTheCursorToADataLoss`.
