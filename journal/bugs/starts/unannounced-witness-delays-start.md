# A start after a power loss waited 20 s for an intact witness

- **Found by** `TestStartsAfterAPowerLossNeedNoOperator -full`, on a loaded machine.
- **Symptom.** One of 18 starts took 20.3 s. That relay had lost power 4 s after its first start.
- **Cause.** Its log does not name the cause; this one gives the same wait in simulation. The owner had named a witness, but had not yet told it. A named relay without a membership counted as one that may have lost its disk, which adds `discovery_timeout`.
- **Fix.** None. Skipping the wait for a witness whose version marks show no loss [lost data](rolled-back-witness-skips-discovery.md), and was undone. The cost is those 20 s.
- **Test.** `TestPowerLossBeforeAnAnnouncementDelaysTheStart`, an expected failure in simulation. The fault test is unchanged.
