# Cancelled moves exhausted a Go Follower's streams

- **Found by** an independent test of [the fix for notices in transit](clients-miss-notice-in-transit.md), which caused it.
- **Symptom.** After 300 moves were cancelled, some accounts got neither events nor an error.
- **Cause.** Each account opened its own stream, beyond the opener's limit of 256.
- **Fix.** 16 accounts get a stream. The others stay on a poll each second.
- **Cost.** Beyond 16, each such account makes a request a second, and gets its events up to a second late.
- **Test.** `meshtest.TestFollowerServesMoreCancelledMovesThanAnAccountHasStreams`, which fails without the fix.
