# A revoked token downloaded the account's key from its former home

- **Found by** an independent test of the operator's tools.
- **Symptom.** After a move and a revocation at the new home, the token could repeat the export at the former one until a `discard`.
- **Cause.** The former home accepted every token of an exported account, so that a broken download can be repeated, and never asked whether the import had happened.
- **Fix.** Each repetition or redirect by an owner needs the destination's fresh answer that it has not imported the file, or the knowledge that no whole file has been sent. Otherwise it gets 403 with the cause. The operator can still export.
- **What failed.** The first fix only probed for the new home, and stored its answer. It took silence for a missing import, so a new home that was down left the token valid.
- **Cost.** An owner needs the operator after a mistyped ID, and if the destination is down, of an earlier version, or has no common peer with the old home: none of these differs from a home that has revoked the token. A repetition takes a commit at the destination, and a refusal up to 10 s. One probe every 1 to 30 s for each account between export and import.
- **Test.** `meshtest.TestFormerHomeRepeatsNoExportForATokenThatWasRevokedElsewhere`, and for the recovery `meshtest.TestOwnersExportToASilentRelayCanBeRepeatedAndTakenBack`.
