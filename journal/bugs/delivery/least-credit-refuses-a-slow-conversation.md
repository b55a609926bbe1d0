# The least credit refused a conversation on a slow path

- **Found by** `TestSteadyTrafficWithSlowCommitsWakesADeviceEachMinute` in CI, which then failed about a quarter of its runs. No release has it.
- **Symptom.** Two messages a second to a relay with a round trip of 6 s got 429.
- **Cause.** That relay reports a long queue whatever it gets, so its [credit](../../credit.md) stayed at 8 KiB, which is about one message a second there. A single flow's wait restarts at each of its requests, so it hardly raises the target. I had seen that gap, and dismissed it.
- **Fix.** The least credit is a rate: 4 KiB for each second of the round trip, and at least 8 KiB. A single flow that is faster than that can still be held to it while a report lasts.
- **Test.** `flow.TestLongRoundTripKeepsTheLeastRate`. The other test then passed 320 runs of 320.
