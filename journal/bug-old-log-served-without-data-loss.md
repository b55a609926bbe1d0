# Old log served without data loss

An old log is served without `data_loss` after a rollback in place, or after the loss of several particular disks.

- **Found by** an independent test.
- **Symptom.** An old log is served without `data_loss` after a rollback in place with no reboot, or when the owner and its only reachable primary, or both confirming witnesses, lose their disks (1,393 duplicates). Moved out of the fault model after failing runs. No script.
- **Cause**, from reading. journal/third-check.md, confirmed-failovers.md, two-machines.md
- **Fix.** None; the bug is open.
- **Test.** There is no expected-failure test.
