# A start after a power loss waited 20 s for no reason

- **Found by** `TestStartsAfterAPowerLossNeedNoOperator -full`, on a loaded machine.
- **Symptom.** One of 18 starts took 20.3 s. That relay had lost power 4 s after its first start.
- **Cause.** Its log does not name the cause; this one gives the same wait in simulation. The owner had named a witness, but had not yet told it. A named relay without a membership counted as one that may have lost its disk, which adds `discovery_timeout`.
- **Fix.** A witness whose version marks have the recorded identity, and show no loss, adds no wait. It costs nothing. One whose token was never recorded still adds it.
- **Test.** `TestPowerLossBeforeAnAnnouncementDelaysNoStart`, in simulation. The fault test is unchanged.
