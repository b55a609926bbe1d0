# A long poll hid an export or a revocation

- **Found by** an independent test of [the keepalives of a long poll](../ambiguous-input/long-wait-fails-behind-nginx.md), which caused it.
- **Symptom.** `inbox --wait 5m` printed "No messages." and succeeded, if the refusal arose after 45 s.
- **Cause.** The first keepalive had sent status 200.
- **Fix.** The keepalives are removed.
- **Cost.** One request with a `wait` of over 60 s fails again behind a default nginx.
- **Test.** `meshtest.TestLongPollEndsWithTheRefusalOfAnExportOrARevocation`, which fails without the fix.
