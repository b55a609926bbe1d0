# A `submitted` time without a zone can bring back a replaced key (open)

- **Found by** an independent test of the clients.
- **Symptom.** An account's records were submitted at 02:40 CEST and, 30 minutes later, at 02:10 CET. The export had no zones, and the import chose the first, whose key was lost.
- **Cause.** A time without a zone is read as UTC. The order of local times in the repeated hour is not in the file.
- **Why it is open.** A publisher in UTC exports the same bytes if the owner submits the newer record at 02:10 and returns to the older one at 02:40. The other key is then the right one, so any choice from the file, by succession, issue date or row order, is wrong for one of the two. Refusing is the only correct answer, but then any user could stop the import of a publisher in UTC with two submissions, and files that import today would fail.
- **Mitigation.** The import warns about every file with such times, and the docs ask for a zone or a serial number.
- **Test.** `scenarios/zoneless-submitted-revives-replaced-key` is an expected failure. `TestZonelessSubmittedIsReadAsUTCWithAWarning` covers the warning and the publisher in UTC.
