# A long poll's `Hypermesh-Time` was 45 s old

- **Found by** an independent test of [the keepalives of a long poll](../ambiguous-input/long-wait-fails-behind-nginx.md), which caused it.
- **Symptom.** The Go client took the relay's clock to be behind, and gave `relay_unreachable` 45 s after the deadline.
- **Cause.** The header was set before the wait, and sent with the first keepalive.
- **Fix.** The keepalives are removed.
- **Cost.** One request with a `wait` of over 60 s fails again behind a default nginx.
- **Test.** `meshtest.TestLongPollDelaysNoNoticeOfItsClient`, which fails without the fix.
- **Rejected.** Setting the header at the keepalive. Two nginx in a row hold it until the response ends.
