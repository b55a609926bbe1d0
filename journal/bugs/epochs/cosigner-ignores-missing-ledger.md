# A co-signer without its ledger signed an epoch twice

- **Found by** an independent test of the operator's tools.
- **Symptom.** A key that was restored without its ledger co-signed a second manifest with one number.
- **Cause.** Only a proposal checked for a missing ledger.
- **Fix.** Proposing and co-signing share the check. A co-signer passes the network's newest manifest as `--previous`, which was refused before, and signs only that one or a later one.
- **Cost.** A co-signer without a ledger is refused until it passes `--previous`, which is an upgrade step.
- **Test.** `command.TestCosignerWithoutItsLedgerSignsNoSecondManifestOfANumber`, which fails at 748df51.
