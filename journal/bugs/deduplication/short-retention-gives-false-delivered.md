# An earlier release with a short `retention` gets a false `delivered`

- **Found by** an independent test of the fixes for [periodic keys](periodic-key-is-dropped-indefinitely.md).
- **Symptom.** A sender of 748df51 restarts, and reuses an expired key with equal content within the hour. The message is `delivered` without arriving.
- **Cause.** That sender states no `retention`, so the recipient assumes the default.
- **Fix.** Its request equals the repetition of a send that it forwarded without saving, so the recipient answers `forgotten` to both. An ID that an earlier release sent never proves a later incarnation's delivery, also after an upgrade, which may have changed `retention`.
- **Rejected.** A bound of the recipient's own `retention` helps only if both relays have the same.
- **Cost.** The repetition of an unsaved send fails as `forgotten` although it has arrived. So does a message with an expired key, for up to an hour after the restart.
- **Limit.** The unreleased 38b4852 states no `retention` either, and its requests equal those of a relay with the default.
- **Test.** `scenarios/upgrade-short-retention-gives-false-delivered`, in which only the sender has a short `retention`.
