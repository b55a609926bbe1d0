# No notice came between export and import

- **Found by** the simulator, whose transit was then shortened from a minute to 20 s.
- **Symptom.** A saved message had no `failed` event within 5 minutes if its sender's export was not imported in time.
- **Cause.** The export suspended its timers, and the old home refused every read.
- **Fix.** The old home keeps the timers. Unless the new home has answered its probe, it appends `failed` with `unknown`, and serves a read whose cursor precedes that event. The event changes no state, and the cursor stays valid at the new home. Failing all pending sends at the export was rejected, since an ordinary move would then fail messages. The simulator's transit is a minute again. Its seed 8589934702 then showed a notice that was given just before the export and not yet read, so a notice also stays readable until 5 minutes after its send.
- **Cost.** The outcome is given again after the import. Only `GET …/events` shows the notice, and only to a client that polls despite the 403; the Go `Follower` and the console stop there.
- **Test.** `meshtest.TestFormerHomeGivesTheNoticeOnlyOfAnAccountInTransit`, `TestNoticeFromJustBeforeTheExportIsReadAtTheOldHome`.
