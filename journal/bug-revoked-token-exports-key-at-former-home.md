# A revoked token downloaded the account's key from its former home

- **Found by** an independent test of the operator's tools.
- **Symptom.** After a move and a revocation at the new home, the token could repeat the export at the former one until a `discard`.
- **Cause.** The former home accepted every token of an exported account, so that a broken download can be repeated, and never asked whether the import had happened.
- **Fix.** It probes for the new home from the export on, and before each repetition. The answer is stored, and ends exports and redirects by owners. The operator can still export.
- **Limit.** A new home that never answers, because it is unreachable or of an earlier release, cannot be told from a missing import.
- **Cost.** One probe every 1 to 30 s for each account between export and import. A repeated download can wait for up to 10 s.
- **Test.** `scenarios/revoked-token-exports-key-at-former-home`. `scenarios/revoked-token-exports-key-while-home-is-unreachable` is the limit's expected failure.
