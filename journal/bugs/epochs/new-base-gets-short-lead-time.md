# A new base got 5 minutes instead of 30

- **Found by** an independent test of the operator's tools.
- **Symptom.** If the run that imported a new base ended before it signed, the next run signed a revision of that base with the short lead time.
- **Cause.** The signer took any revision to mean that relays have its base.
- **Fix.** The ledger records the base's hash, in an optional member, and the signer compares it.
- **Cost.** Such an epoch activates 25 minutes later, and the ledger's format has one more optional member.
- **Test.** `command.TestNewBaseGetsItsLeadTimeAlthoughARevisionFollowedItsImport`, which fails at 748df51.
