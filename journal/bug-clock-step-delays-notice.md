# Clock step delays notice

The notice is late if the clock is set back across a restart and too few peers answer.

- **Found by** an independent test.
- **Symptom.** A calendar clock that is set back across a restart delays the failure notice. Trigger: three relays, of which the recipient's is down; 150 s after a send, the sender's relay restarts with its clock 100 s behind. CONTROL=1 restarts it with the same clock. Expected: a failed event between 135 s and 300 s after the 202. Got: it comes about 100 s later. Takes 7 minutes.
- **Cause**, from reading. `delivery/deadline.go:18`
- **Fix.** None; the bug is open.
- **Test.** `scenarios/clock-step-delays-notice`, an expected failure.
