# The unstarted original of a copied keys directory served an empty log

What this entry leaves open was closed by [the rules for a first start](../../first-start.md).

- **Found by** an independent test of the operator's tools.
- **Symptom.** A directory was prepared with `account create`, and a copy ran on a server until its disk failed. The original then started with an empty mailbox and accepted a revoked token, until a replica made contact.
- **Cause.** A key that has never committed counts as new until its directory is copied or the machine reboots. A copy leaves no trace in the original.
- **Fix.** Partly fixed: that proof ends after an hour, and the start then waits for a replica or `confirm-first-start`, which is the cost. A first version exempted a directory without accounts, which an independent test of the fix defeated. Within the hour the bug is open. Only the process that generated a key can prove that no copy has run, and requiring that would stop every released script that creates accounts and then starts the relay. Generating no key offline would make the original a second relay with the same account keys.
- **Test.** `scenarios/unstarted-original-serves-empty-log` and `scenarios/original-without-accounts-serves-empty-log`; `scenarios/recent-original-serves-empty-log` is an expected failure.
