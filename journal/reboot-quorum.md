# Reboots: a read quorum, and why it is off by default

The option was later removed; [a quorum after a clean shutdown](clean-shutdown.md) replaces it.

Counts are from simulation (`reboot_benchmark_test.go`: real transport and log, 80 ms round trip, 4 writes/s a relay) unless
they say otherwise. Offline relays leave at the instant of the fault and never return, which is the worst case.

## Problem

With [witnesses](restore-witnesses.md), a start after a reboot waited 20 s and for all ten named relays. With a tenth of the
relays offline, 652 of 1,040 reboots (63%) never finished at 720b947. Of 144 real processes, 97 did not. A reboot between
`init` and the first start needed `accept-data-loss`.

## What cannot be had

Take an image of a running relay, let it commit one record, stop its primary and restore the image. Every disk and every answer
is as after a power loss at the time of the image. So a start either waits for the primary, which blocks 10% of reboots, or
misses some rollbacks. The only way out is more copies of every commit: four remote ones to get clearly below 0.1%. The goal
became to make the missed case narrow, and to leave file copies, which are recognisable, exactly as safe as before.

## Options

| Design | Reboots that block | What it gives up |
|---|---|---|
| Write to one, read all ten (720b947) | 63% | Nothing: 0 of 91 images undetected. |
| Read the primary only | 10% (calculated) | An image from before a failover. |
| Skip the wait after a clean shutdown | 63% of power losses | Nothing, if each start is announced. It does not help after a power loss, so it would be a second mechanism. Not built. |
| Write to six before a new primary commits, read five | 0.015% (calculated) | Commits stop wherever five named relays are unreachable: 0 of 192 failovers with 10% offline, 118 of 430 with 30%, 401 of 530 with half. It still misses an image with no failover after it. Not built; the counts are of the relays that the chosen design had reached after 10 s. |
| **Send to all ten without waiting, read five** | 0 of 14,000 | Those same failovers commit, but are unprotected against an image restore until more witnesses return. |

Five of ten is the largest read quorum under 0.1%: six would block 0.16%. It is a constant and not a majority. In a network of
three or four relays a majority would excuse the primary, and gain little, so small networks keep the earlier rule.
Only a relay that stores a membership counts. After an upgrade from 720b947 no witness has one, so a reboot at that very point
takes the full wait (160 real processes: all ready in 23 s).

## Evidence

A quorum over memberships says nothing of an image with the same membership, which in a stable network can be hours old.
Three sources close that, and each has a case in `TestRolledBackImageIsDetectedWithoutThePrimary`:

| Source | Detects | Cost |
|---|---|---|
| The other replica's copy shows a later commit | an image over about a second old | none |
| A new membership version a minute after a commit | an image over 65 s old, with both replicas offline | about 22 syncs a minute, beside 960 on a typical relay (calculated); none when idle |
| The committed position in the keys directory | any rollback of the data directory alone, also without a reboot | one store into a mapped page for each commit; a sync a second if the directories are on different file systems |

Undetected rollbacks of both directories: 26 of 544 at an age of 1 s, where only the primary is sure to know; 3 of 544 at 10 s,
where both replicas know; 0 of 363 at 70 s. The earlier design missed none, so this is the price. An operator removes it by deleting the stamps.

[The first design](replication.md) rejected a position in the keys directory for its sync. No commit need wait for one: a stale value is still
a lower bound. A replica that is merely ahead is not evidence, because that is normal after a power loss.

Witnesses used to store a membership as a retired log. With eight per relay, that would be 16 more open files and eight more
entries in a loop that runs on every wake-up, and a large relay would evict at 32. They now share one register.

## Real processes

160 relays on 4 cores were killed, the boot ID in their saved state was changed, and 144 were started again. In 17 such runs
2,447 of 2,448 became ready, the slowest of each run after 5.8 to 11.0 s. A plain restart of all 160 took 3.8 to 11.4 s.
One was not ready after 40 s. That run kept no status, so the cause is unknown; one blocked start in that many has a probability
near 30% at the calculated rate.

## What 3,000 whole-relay seeds found (8ab35a6)

- **Seed 1479, 7 duplicates.** Wrong guess: that the committed position needed no sync at all. A power loss undid it, a 26 s old image
  of the data directory was restored, and a quorum returned 3.3 s before both replicas. The position is now synced once a second, but only
  if the keys are on another file system: otherwise no image can separate the two. That shrinks this window from a minute to a second.
  Closing it would take a third sync in every commit.
- **Seed 58, a start that waited for ever.** A replica moved and lost its disk, so it no longer called its owner, which had too few
  peers for a quorum. Only witnesses were looked up through other peers; now replicas are too.

The linter found a third: the check of a replica's committed position was never called. Its test passed because the later comparison
of logs reaches the same verdict, unless that replica stops in between. That case now has a test.

## Why it is off by default

The quorum was the default from ffe1d78 on, and the run at 40,000 relays had it. An independent check then restored a 10 s old image of
one of 32 real relays while its two replicas were paused for 8 s. The relay served from the old log after 4.5 s: 87 messages were seen twice
and 15 out of order, and no client was told. 720b947 waited, and broke nothing. The same check rejected the first test change below as a weakening.

Both objections are right: a pause may cost time, but not an answer. Requiring the primary among the five would have fixed that case,
and left an image from before a failover. So the full wait is the default again, and the quorum is `replica.reboot_quorum`, for an operator who knows
that no image is restored. The disk image test informs one witness again, and `TestRecentImageWaitsForBothReplicas` has the check's case.

The 63% above is the worst case, in which a tenth of the relays leave while this one is down, as they would overnight. Replicas and witnesses that left earlier
have been replaced: with the same tenth gone 3 minutes before the power loss, 0 of 320 starts blocked, against 201 of 320.

## Tests that changed with ffe1d78

- The disk image case of `TestOldKeysWaitForSuccessorsThatNoFormerMemberKnows` informed one witness and demanded a wait for it,
  while the nine other relays answered. That forbids tolerating even one absent relay. It then informed six. The file copy case still informs one.
- The test that a first start after a reboot needs the operator now demands the opposite. After a file copy it still does: a
  backup made right after `init` is the most common one, and cannot be told from new keys.

## Not done

A restore of the keys directory still waits for all ten relays of the newest membership. A quorum there would rest on the
six writes, which 27% of failovers miss when 30% of relays die.
