# An NTP slew stopped a group that had a dead machine

- **Found by** an independent test of [the check for restored memory](restored-memory-votes.md).
- **Symptom.** One of three machines was dead. Another's uptime gained 3 s, and its process restarted. The third then counted as rebooted, and all shards waited for the dead one.
- **Cause.** The machines compared `CLOCK_BOOTTIME`, which follows an NTP client's slews. chrony slews by up to 8.3%, and the check allows 0.1%.
- **Fix.** They compare `CLOCK_MONOTONIC_RAW` plus the suspended time. A restore stops that clock too, so the check finds what it found before.
- **What remains.** A clock that the hypervisor stops for a second gives the same readings as a restore, after which only the dead machine may have a commit. Waiting is the one action that is safe in both
  (`meshtest.TestStoppedClockBesideADeadMachineStopsTheGroup`). The tester's script still fails for that reason: its time namespace shifts the uptime as a suspend does, which is no slew.
  No real slew was tried, because that needs the host's clock.
- **Cost.** None. No release has sent the other uptime.
- **Test.** `meshtest.TestSlewBeforeANewLinkStopsNoMachines`, which fails without it.
