# Goodput dips at the start of an overload

- **Found by** `TestThreeTimesTheSustainableLoad -full`, which needs half of the capacity in every 10 s. It failed 10 of 13 runs in [overload-admission.md](overload-admission.md), and 3 of 3 later ones.
- **Symptom.** In the two later runs whose core was least contended, the first 10 s had 35% and 45% of the capacity, and every other window at least 52%. The third ran at a load average of 200 on 32 cores, and missed five windows. In all three, every saved message was delivered once and in order.
- **Cause**, as [measured earlier](overload-goodput.md). The capacity is measured with cached keys. The overload starts with none, so key agreements and refusals take much of the first seconds.
- **Fix.** None; the bug is open. The attempts are in those two files, and no further one was made: the only machine at hand had a load that changed the measured capacity twofold between runs.
- **Test.** The test is unchanged. It is no expected failure in CI, because it passes in some runs and needs an idle core. The simulator gives computing no time, so it cannot show the cause.
