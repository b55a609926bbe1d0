# The Go Follower missed a notice while the old home rebooted

- **Found by** an independent test of [the fix for notices in transit](../moves/clients-miss-notice-in-transit.md).
- **Symptom.** Between export and import, the old home was down for 25 s. The `Follower` ended before the notice.
- **Cause.** It gave up on an old home after 20 s without an answer.
- **Fix.** It waits 5 minutes, by which time every deadline has passed.
- **Cost.** If the old home is gone for good, the final `moved_to` error comes after 5 minutes instead of 20 s.
- **Test.** `meshtest.TestFollowerGetsTheNoticeOfAnAccountInTransit`, which fails without the fix.
