# A sender that was created again got `no` for messages that had arrived

- **Found by** an independent test of [the fix for repeated keys](recreated-account-sees-duplicate.md).
- **Symptom.** The client repeated five delivered keys at the new home while the recipient's relay was down. Four waited behind the first, and failed with `delivery: "no"`.
- **Cause.** A message that was never transmitted counted as undelivered, except in the hour after a restart or an import. A creation also loses the keys.
- **Fix.** The same holds for an hour from an account's first send with a key, in each run and lineage. The message fails as `unknown`, and the recipient settles it.
- **Cost.** A relay cannot tell a new account from one that was created again, so in that hour both get `unknown` and a later `settled` instead of an immediate `no`.
- **Test.** `meshtest/timing.TestRecreatedSenderIsNotDeniedARepeatedKey`, whose script failed at 748df51.
