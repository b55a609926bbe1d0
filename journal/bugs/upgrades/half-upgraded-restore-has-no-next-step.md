# A half-upgraded group refused `accept-data-loss` everywhere

- **Found by** an independent check of the [rule for restored voters](../../restored-voters.md).
- **Symptom.** Two restored machines sent the operator to the third, which ran dc4c931b and saw no need for a recovery.
- **Cause.** That release does not know the restored state.
- **Fix.** The refusal names the machines of that release, and says to upgrade them. Hiding the restored machines from it was rejected, because it would bar them.
- **Cost.** The outage lasts until that upgrade.
- **Test.** Real processes with dc4c931b only: after the upgrade, the command succeeds.
