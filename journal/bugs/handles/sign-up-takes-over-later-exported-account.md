# A sign-up got a later account's follows and messages

- **Found by** an independent check of dc4c931b.
- **Symptom.** The publishing network got its own user with a handle that a sign-up had been granted. An import without an accounts file gave her follows to the sign-up, skipped her enrolment, and her messages were delivered to the sign-up.
- **Cause.** Pooled accounts were added under their handles before the follows were read, so only a row of the accounts file displaced one.
- **Fix.** They are added under their provisional handles, and get the granted one back after the follows, if no file has used it. Only its ID names a sign-up in an export, as the guide said.
- **Cost.** A publisher that exports a sign-up's follows by its handle must list its ID. The changelog has the step.
- **Rejected.** Stopping the import. Any user could then stop publishing by registering a handle.
- **Test.** `importer.TestPooledAccountOutlastsExportsAndYieldsItsHandle`. It had asserted that a follow of an unlisted handle belongs to the sign-up, and now requires the opposite, with and without an accounts file. It fails without the fix.
