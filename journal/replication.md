# Replication: one named primary, not a majority

## Problem

P7: a relay with an old, damaged or empty disk catches up before it answers. At the same time both sides of a partition must
keep working, and syncs are most of a quiet relay's cost.

## Two designs, measured

Commit c55433b has both on the real transport and log, in simulation: 50 relays, 80 ms round trip, 8 writes/s each, 10 seeds,
the writes of the 10 s after the fault. The majority version (three replicas, two must sync, one member replaced at a time by
a majority of the old set) has no encryption or fencing, which flatters it. Dead relays do not return.

| Fault | Primary: stopped relays, p99, slowest | Majority: stopped relays, p99 |
|---|---|---|
| none | 0%, 85 ms, 85 ms | 0%, 84 ms |
| 10% of relays die at once | 0%, 85 ms, 621 ms | 2.7%, infinite |
| 30% die at once | 0%, 138 ms, 949 ms | 21.7%, infinite |
| even partition | 0%, 463 ms, 1.75 s | 50.0%, infinite |
| syncs and datagrams a write, no fault | 2.00 and 2.69 | 3.95 and 5.97 |
| a disk is erased as 20% die: restored without waiting, of 100 | 74 | 93 |

The majority wins only the last row, which needs two faults and costs only time. It was rejected.

## Changes to the starting design

**The primary is named.** The starting design committed on whichever replica answered, so a restore had to wait for both.
Naming the primary in the keys directory costs two small syncs per failover. It makes the invariant one sentence, and a
restore waits for one relay. The other replica is then not needed for safety, so it syncs every 4 s instead of every second.

**What an intact relay can prove.** Checksums cannot tell an old copy from the original. Considered: a sync of the keys
directory on every commit (50% more syncs, and useless if both directories are rolled back); a clean-shutdown mark (nothing
after a kill); always waiting (after 30% of relays die, 30% of restarts hang). Chosen: inode numbers with creation and change
times, which a copy cannot keep, plus the boot ID.

**Wrong guess: a timeout is enough after a reboot.** A disk image keeps inode numbers. The first version waited 20 s for the
primary and went on. The whole-relay simulator (seed 1061) turned that into 20 duplicates. The first fix waited for the primary
only, and forgot that an image holds the keys too: a former primary answered at once, and 5 committed records were lost in a
test. Now a rebooted relay needs an answer from every member and waits 20 s for successors. The price: it is unavailable while
either replica is offline, and needs its operator if one has left for good.

**Generations have a calendar floor.** A relay that has lost every trace of its last generation must still not reuse one,
because recipients would drop its messages as duplicates.

**Late tails.** A replica is often one record ahead after a crash. Handing that record to delivery would revive a send that
was never acknowledged. So each record carries how far the commit position lagged. A tail is handed over only if it proves a
commit beyond the fork, or if the operator accepted a loss since.

**Failover on a slow shared disk.** 500 real relays on one overloaded disk changed primary 1,840 times in 15 s. The timeout now
starts when the local sync completes. The gain is not established: alternate runs gave 566 and 2 changes with it, 1,183 and 4
without, and other load on the disk differed far more than that (p99 3.7 s and 92 ms with; 1.0 s and 114 ms without).

## What the tests found

Seeded runs with several failed disks found four bugs: a restore that truncated below the local log's start; two deadlocks in
two-relay networks, where a late tail needed its own replica to commit (late records now pass through a local spool); and a
damaged replica that had trimmed records which were live again after an accepted loss.

Then five safety checks were removed one at a time. The default test run caught only one: a random crash seldom lands in a
failover's few milliseconds, and the other replica usually hides the loss. Each now has a test that fails without it.

## Independent review of the tests for a reboot

Commit 56017e2 removed the half of a test in which a relay that lost power started within 23 s without its replicas, and 5f40bc8
added the 20 s wait to the limits of tests with a reboot. Verdict: both are right. The removed half demanded what P7 forbids, since
such a relay cannot tell itself from an old image, and no promise limits that time. The replacements had two gaps, now closed:

- No test still had a power loss with both replicas dead. One now requires that the relay waits, also after a further restart, and
  keeps every record whether the replicas return or the operator overrides.
- Waiting for the primary alone, the first fix's own mistake, passed the tests of reboots, images and restores. An image from before
  a failover now catches it. Ignoring the reboot, and proceeding after a timeout, were already caught.

The price is real: with 10% of relays offline, 19% of reboots wait for a replica, and an override then reports a loss that did not happen.

A start that may be stale now also waits for [witnesses](restore-witnesses.md), which raised that price until
[a read quorum](reboot-quorum.md) replaced the wait after a reboot.

## Rejected: slower recruitment under congestion

In overload all members look failed, and an owner recruits 0.6 replicas a second. In simulation (240 relays, one run each), with
30 s at a tenth of the datagram capacity, one recruit per 10 s under congestion cut that to 0.1, and a backlog drained some 5 s sooner.
But a small partition looks congested too, and there each dead candidate would stop commits for 10 s. Commit 0b075b5 therefore slowed
down only while a failed member was still heard from. In two milder overloads, in which members are heard, recruitments were already
under 0.05 a second, and the backlog after a minute was 13,674 against 14,549, and 14,213 against 13,170. It was reverted.

## Not built

A replica that starts at the tail and fills in backwards. It would remove the pause when both replicas of a large log fail
together, but a restore would then need several replicas.
