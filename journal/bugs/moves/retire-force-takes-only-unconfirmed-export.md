# `retire --redirect --force` replaces an owner's export if it is the only unconfirmed one

- **Found by** a developer, as the limit of [an earlier fix](retire-redirect-takes-departed-account.md).
- **Symptom.** A relay's only account had left, and its new home was down. The operator corrected a mistyped ID as the manual says. The account was exported again, and a token that its new home had revoked got 200 at the third relay.
- **Cause.** The log has an export's destination, but not who chose it. It is the same as after a `retire` whose wrong ID was that destination, and then `--force` has to replace the export.
- **Open.** No rule over the present log and arguments separates the two. The log could record who exported, which changes its format and does not cover existing exports. Or `--force` could require the wrong ID, which changes the documented command. Neither was tried. Without `--force`, the command names the account and its destination, and skips it.
- **Test.** `scenarios/retire-force-takes-only-unconfirmed-export`, an expected failure.
