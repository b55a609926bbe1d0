# An id with an unsigned exponent became another account

- **Found by** an independent test of a fix.
- **Symptom.** `1.0E7`, as Java writes it, was imported as an id.
- **Cause.** [The check](rounded-id-changes-account.md) required a plus sign.
- **Fix.** The sign is optional after a fraction. A bare `1e17` can be hexadecimal, and stays text.
- **Cost.** As for that check.
- **Test.** `command.TestDistortedExportGivesThePlainSnapshotOrAnError`.
