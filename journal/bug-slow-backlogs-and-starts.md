# Slow backlogs and starts

A backlog can wait 224 s after its recipient is back, and starts wait for an operator when 30% of the relays have left.

- **Found by** an independent test.
- **Symptom.** Known, without a script: a backlog waits up to 224 s after its recipient is back; 278 sends between live relays were refused or failed at full size; starts wait for an operator when 30% of relays have left; a relay with peers but no named one refuses sends.
- **Cause**, from reading. journal/scale-runs.md, first-attempts.md, unattended-start.md
- **Fix.** None; the bug is open.
- **Test.** There is no expected-failure test.
