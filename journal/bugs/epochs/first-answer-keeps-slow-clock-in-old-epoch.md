# The first answer ended the catch-up of a relay with a slow clock

- **Found by** an independent test of [the fix for slow clocks](slow-clock-restart-before-adoption-uses-old-epoch.md).
- **Symptom.** A relay that restarted without its `manifests` file saved a message in an epoch that three of its four peers had left.
- **Cause.** The first peer to answer reported no activation, and the later epoch was not due by the slow clock, so the relay counted as caught up.
- **Fix.** With [evidence of a slow clock](../handles/restart-follows-one-fast-clock.md) and a later manifest, it awaits three answers, or 10 s after the first.
- **Cost.** Such a start refuses sends for 10 s if it reaches under three peers.
- **Test.** `scenarios/first-answer-keeps-slow-clock-in-old-epoch` and `TestSlowClockAwaitsMoreThanTheFirstAnswer`.
