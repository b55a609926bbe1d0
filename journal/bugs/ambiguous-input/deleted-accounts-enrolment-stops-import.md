# A deleted account's enrolment row stops the import once its handle is reused

- **Found by** an independent test of the clients and importers.
- **Symptom.** The import fails at that line until the row is deleted, although a record of a removed account is to be skipped.
- **Cause.** The row pairs a current handle with the record of an ID that no account has.
- **Fix.** None; the error now names this cause. A record that was created with a wrong `--id`, or an export whose `id` column has changed, gives the same row. Skipping it would take those accounts' keys away or keep replaced ones. `--previous` tells the cases apart for one epoch only. The cost is that the publisher must delete the row.
- **No fix exists for these files.** The script's files are also those of an account whose publisher exports the `id` 4711, and whose operator omitted `--id`. That must be an error: it is how the publisher rejects such a record at its submission. The row does not name the `id` of its submitter, so nothing separates the two.
- **Test.** `scenarios/deleted-accounts-enrolment-stops-import` is an expected failure.
