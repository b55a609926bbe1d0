# Cosigner ignores missing ledger

A co-signer without its ledger signs a second manifest with one number.

- **Found by** an independent test of the operator’s tools.
- **Symptom.** A co-signer whose ledger is missing signs a second manifest with one number. Trigger: publishers 0 and 1 sign epoch 2. Publisher 1's key is restored without its ledger. Publisher 2, which missed epoch 2, proposes its own, and publisher 1 co-signs. Expected: a refusal ("The ledger is missing", docs/publishing.md). CONTROL=1 keeps the ledger.
- **Cause**, from reading. internal/epoch/publisher/signer.go:122, CosignManifest, does not check ledgerLost; only line 95 does. From reading, the shrink check is skipped too.
- **Fix.** None; the bug is open.
- **Test.** `scenarios/cosigner-ignores-missing-ledger`, an expected failure.
