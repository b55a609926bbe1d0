# A correct relay that kept crashing was banned

- **Found by** the simulator, at seeds 70183 and 71372 of an independent sweep, and later at 201969.
- **Symptom.** A relay whose disk gave write errors exited a few milliseconds after each start. A peer banned it for `unanswered_claim`. At seed 201969 the ban outlasted the repair, and messages for the relay waited another minute.
- **Cause.** A claim request is suspended while the peer lacks its epoch, and each return counted as an ignored request, although none was sent. A relay loads its older epochs after its first hello, so each start counted.
- **Fix.** A return repeats the request at once. Like any other, it counts only if the peer acknowledges it. A peer that disowns the epoch to evade the request is still distrusted.
- **Cost.** One frame for each return.
- **Test.** `TestRelayThatKeepsCrashingIsNotDistrusted`, whose new case fails without the fix, and the three seeds in `TestRegressionSeedsKeepEveryPromise`, which run whole nodes.
