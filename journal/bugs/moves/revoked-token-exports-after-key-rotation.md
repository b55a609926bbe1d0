# A revoked token exported from a former home after a key rotation

- **Found by** an independent test of [the fix for such exports](revoked-token-exports-key-at-former-home.md).
- **Symptom.** It downloaded the messages that were unread at the move, although the new home was reachable.
- **Cause.** The former home had no listed key with which to probe, and took that for a missing import.
- **Fix.** A repetition needs [the destination's denial of the import](revoked-token-exports-key-at-former-home.md), which takes no key. Refusing whenever the epoch listed an unknown key [locked out recreated accounts](recreated-account-cannot-repeat-export.md).
- **Cost.** That of the query: a repetition needs the destination to answer.
- **Test.** `meshtest.TestFormerHomeRepeatsNoExportForATokenThatWasRevokedElsewhere`.
