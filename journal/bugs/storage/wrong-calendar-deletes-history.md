# A wrong calendar deleted histories, and then stopped their expiry

- **Found by** an independent test of dc4c931b.
- **Symptom.** A calendar that was a year ahead for 3 s deleted events that were seconds old. Later events inherited its date.
- **Cause.** Expiry and dating trusted one reading of the local calendar.
- **Fix.** Deletion uses the earlier of the local date and the peers' consensus, or without one the earliest of any peer. While those differ by over a day, acknowledged events stay undated.
- **Rejected.** Dating future items again. A host whose relays all boot with an early date would then backdate every history, and delete it after the correction.
- **Cost.** Pages still follow the local calendar, so they hide events while it is ahead. Events are kept longer by the time for which the calendars disagree. If all peers are wrong alike, the relay cannot tell.
- **Test.** `meshtest.TestWrongCalendarNeitherDeletesNorProlongsAHistory`, which fails without the fix.
