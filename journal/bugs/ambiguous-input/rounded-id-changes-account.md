# An id in scientific notation became another account

- **Found by** an independent test of the clients and connectors.
- **Symptom.** `1e+05`, `1,23457E+17` and `100000,0` were imported as ids.
- **Cause.** The check for rounded numbers required a decimal point.
- **Fix.** It takes a decimal comma and a bare exponent too.
- **Cost.** An account that was already published under such an id keeps it only with `--previous`.
- **Test.** `command.TestDistortedExportGivesThePlainSnapshotOrAnError`.
