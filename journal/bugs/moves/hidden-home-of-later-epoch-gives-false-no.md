# A home that ran unseen into later epochs caused a false "no"

- **Found by** a developer, as the limit of [the fix for forced redirects](forced-redirect-gives-false-no.md).
- **Symptom.** Two epochs after a forced cancellation or a reclaim, the other home received a message and was lost. Its sender was told `no`.
- **Cause.** The gap ended with the epoch of the command, but the other home can receive while any epoch lists a key that it has.
- **Fix.** The account's gaps name the latest such key, also after a move. Every message that was first sent to it, or to an earlier one, is in the gap. A first attempt under 10 s old has reached no other home, and still gets `blocked`.
- **Cost.** Until an epoch lists a key from `rotate-key`, other messages end as `forgotten` instead of `no`, and the account sets no fence. The record is 4 bytes longer.
- **Limit.** A sender of an earlier version that restarts within those 10 s [counts its attempts anew](../delivery/restarted-sender-gets-false-blocked.md). It can get `blocked` for a message that the other home accepted.
- **Test.** `meshtest/timing.TestHomeDeniesNothingThatAHiddenHomeMayHaveReceived` and `meshtest/timing.TestReclaimingHomeDeniesNothingThatTheOtherHomeReceived`.
