# An earlier release with a short `retention` gets a false `delivered`

- **Found by** an independent test of the fixes for [periodic keys](bug-periodic-key-is-dropped-indefinitely.md).
- **Symptom.** A sender of 748df51 restarts, and reuses an expired key with equal content within the hour. The message is `delivered` without arriving.
- **Cause.** That sender states no `retention`, so the recipient assumes the default.
- **Fix.** None. Its request equals the repetition of a send that it forwarded without saving, which must add no copy. Answering `forgotten` to both was not tried; its cost would be that outcome for every such repetition. Upgrading the sender ends it.
- **Test.** `scenarios/upgrade-short-retention-gives-false-delivered` is an expected failure.
