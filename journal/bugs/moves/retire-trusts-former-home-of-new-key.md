# retire deleted a new key because the home of an earlier one answered

- **Found by** an independent test of the operator's tools. A search for the same mistake found the rotated key.
- **Symptom.** An account was created again, or given a new key at a superseded home. That relay retired before an epoch listed the key, deleted it without any import, and called itself safe to delete.
- **Cause.** For a copy without messages and without the listed key, a trace to any home counted as proof. With the listed key, any home with a higher move counter did, even one on another branch.
- **Fix.** Only a sealed probe is proof, and it names the copy's latest key. A home answers it only if it holds that key.
- **Cost.** Once an epoch lists a key that the new home has made, `discard` needs `--force` for an empty copy too. A transfer has 32 more bytes, and one with records is followed by a probe. No release had that request.
- **Test.** `meshtest.TestRetirementDoesNotTrustTheHomeOfAnEarlierKey` and `meshtest.TestRetirementDoesNotTrustAHomeWithoutTheRotatedKey`, which fail without the fix.
