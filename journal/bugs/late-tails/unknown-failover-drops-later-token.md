# A restored relay's first membership hid the lost run's last failover

- **Found by** an independent test of the fixes for [late tails](../../late-settings.md).
- **Symptom.** A token from after a failover that no reachable relay knew of stayed invalid, with every relay back.
- **Cause.** A start's first membership has the lost run's lineage, the outdated primary and the next number. A peer reported it back, and the failover, which had the same number, did not replace it.
- **Fix.** The memberships of the present start name no primary of a lost run. One of an earlier unfinished start counts with the number before its own.
- **Limit.** Several unfinished starts in a row, or one that saved twice, raise the number further, and can still hide a failover.
- **Cost.** None known.
- **Test.** `scenarios/unknown-failover-drops-later-token`.
