# Histories and free space

## A rolling restart deleted a group's histories

**Problem.** A recorded run under faults (`scenarios/record`, three groups, seed 141, at 37cb151e) had one account whose history began anew after second 104. Seventeen earlier runs had shown nothing.

**Cause.** A log measured its disk's free space only after a write or an allocation, and reported 0 until then. A follower that had restarted without writing told its leader so. Once both had, the quorum
seemed to have no space, and histories yield to mail when space is short. That deletion is final. `TestRestartedFollowersEvictNoHistory` restarts two idle followers in turn, and lost the whole history.
The recorded run has no counter from that term, so that it had this cause is an inference.

**Rule.** A log measures its free space when it is opened, and an unknown value is unlimited everywhere. A single relay's local capacity uses the same figure.

**The same cause elsewhere.** Four of 2,500 simulator seeds with spread groups (21474836839, 21474838071, 21474838187, 21474838209) refused sends as "full or behind" long after their last fault, and in one a shard
stayed so. With the rule they pass, as do all 5,000 seeds with groups. Three more recorded runs at 208cde53, seed 141 among them, had 340 faults, 58,794 saved messages and no violation.

## Any low reading deleted histories

That fix removed one source of a low reading, and eviction still trusted each one. The others:

| Source | Reproduced before the fix, with 120 messages of 16 KB and 4 MiB left free |
|---|---|
| Another process fills the replicas' disks for a while | All 120 were deleted, while every new message still fitted |
| It fills the disk of a group's leader | 14 were deleted |
| It fills the relay's own disk, or those of a group's followers; a relay starts during any of these | Tested only with the fix |
| The larger replica dies, or smaller ones are recruited; a lower `max_log_bytes` | The same figure, `GetCapacity`; not run |

The local cases also fed on themselves: the capacity is the log's size plus the free space, and an eviction lets the log shrink.

| Option | Verdict |
|---|---|
| Require a shortage to last 30 s | A history causes refusals for that long, and a shortage of 31 s still deletes it without need. |
| A credit for evictions, earned by appended bytes | Credit from good times must expire. If it does, a trickle of 300-byte messages never pays for a chunk of 20 KiB; if it does not, a low reading spends it. |
| Count appended bytes as demand | A low reading starts a compaction, whose copies would pay for the eviction. |
| **Limit how fast the budget falls** | Chosen: one number, and no timer. |

**Rule.** The limit of mail and histories rises with the capacity at once. When the capacity falls, the limit drops only to three times the usage, at which no account exceeds its share.
From there it falls by 16 bytes for each byte by which the usage grows, so it reaches any capacity before the usage has grown by a fifth. Meanwhile the log looks for larger replicas.
With a steady capacity the limit equals it, so `TestHistoryYieldsToUnreadMail` and `TestHistoryRefusesNothingOnASmallLog` are unchanged.

A log that is already full takes no new bytes, so a refusal is demand too, once compaction can free nothing: the limit then halves in 20 s. In
`TestHistoryYieldsToMessagesThatAFullDiskRefuses` the refused message arrived after 31 to 34 s of virtual time, and about half of the history stayed. That delay is the price: eviction used to begin at once.

`TestLowCapacityWithoutDemandEvictsNoHistory` first left the replicas 4 MiB, and later failed 6 of 60 runs. Its set-up was wrong: with the other relays' logs on that disk, the replica really refused the
next message, so the eviction was due. It now leaves 12 MiB, still requires the history to exceed its share, and passed 102 of 102 runs.

**What remains.** A shortage under traffic is real, however short: a history shrinks once new messages of a sixteenth of its size have arrived during one, or after about 12 s of refusals.

That was a bug, and the eviction [has since been removed](history-is-confirmed-data.md).
