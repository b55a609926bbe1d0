# A `submitted` time without a zone can bring back a replaced key

- **Found by** an independent test of the clients.
- **Symptom.** An account's records were submitted at 02:40 CEST and, 30 minutes later, at 02:10 CET. The export had no zones, and the import chose the first, whose key was lost.
- **Cause.** A time without a zone is read as UTC. The order of local times in the repeated hour is not in the file.
- **Why no guess works.** A publisher in UTC exports the same bytes if the owner submits the newer record at 02:10 and returns to the older one at 02:40. The other key is then the right one, so any choice from the file, by succession, issue date or row order, is wrong for one of the two. Refusing is the only correct answer, but then any user could stop the import of a publisher in UTC with two submissions, and files that import today would fail.
- **Fix.** A warning came first, which a periodic job hides. Such a time is now an error, unless `--submitted-offset` states one fixed offset. A zone name is refused there, since it would bring the repeated hour back. The cost is one flag for a publisher in UTC. Offsets are read in every common spelling, so that exporting one is easy.
- **Test.** `command.TestDistortedExportGivesThePlainSnapshotOrAnError`, `TestZonelessSubmittedNeedsAFixedOffset`, and `TestEverySpellingOfATimeGivesItsInstant`.
