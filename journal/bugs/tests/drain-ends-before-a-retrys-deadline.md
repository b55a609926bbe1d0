# The simulator's drain ended before a retry's deadline

- **Found by** the seed 30064771101 in CI, at d2ff0e6a.
- **Symptom.** Four retries had no final outcome 15 minutes after the trace.
- **Cause.** Three were refused because their sender's history was full, which the simulated owner ends by a deletion once nothing else is pending. The fourth had been refused too, and was confirmed 132 s before the drain's timeout. It waited at a full mailbox, 133 s short of its notice. No relay was at fault.
- **Fix.** If only retries are pending at its timeout, the drain goes on until the notice of the latest confirmed retry is due, and no longer. One retry's end can admit the next, which a single extension missed. Each message keeps its 5 minutes.
- **Test.** That seed fails at d2ff0e6a, and still at 35f698c4, and passes with this change.
