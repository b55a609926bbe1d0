# A deleted account's enrolment row stops the import once its handle is reused

- **Found by** an independent test of the clients and importers.
- **Symptom.** The import fails at that line until the row is deleted, although a record of a removed account is to be skipped.
- **Cause.** The row pairs a current handle with the record of an ID that no account has.
- **Fix.** None; the error now names this cause. A record that was created with a wrong `--id`, or an export whose `id` column has changed, gives the same row. Skipping it would take those accounts' keys away or keep replaced ones. `--previous` tells the cases apart for one epoch only. The cost is that the publisher must delete the row.
- **Test.** `scenarios/deleted-accounts-enrolment-stops-import` is an expected failure.
