# A deleted account's enrolment row stops the import once its handle is reused

- **Found by** an independent test of the clients and importers.
- **Symptom.** The import fails at that line until the row is deleted, although a record of a removed account is to be skipped.
- **Cause.** The row pairs a current handle with the record of an ID that no account has.
- **Why it stayed open.** A record that was created with a wrong `--id` gives the same row, and that had to be an error, because publishers checked a submission by importing it.
- **Fix.** The two uses are separate. An import reports and skips the row, and `--strict` fails. An account whose last record may be a skipped one keeps its published key.
- **Test.** `TestSkippedEnrolmentBringsBackNoReplacedKey` and `TestReusedHandleOfADeletedAccountStopsNoImport`.
