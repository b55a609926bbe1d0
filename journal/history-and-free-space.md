# A rolling restart deleted a group's histories

**Problem.** A recorded run under faults (`scenarios/record`, three groups, seed 141, at 37cb151e) had one account whose history began anew after second 104. Seventeen earlier runs had shown nothing.

**Cause.** A log measured its disk's free space only after a write or an allocation, and reported 0 until then. A follower that had restarted without writing told its leader so. Once both had, the quorum
seemed to have no space, and histories yield to mail when space is short. That deletion is final. `TestRestartedFollowersEvictNoHistory` restarts two idle followers in turn, and lost the whole history.
The recorded run has no counter from that term, so that it had this cause is an inference.

**Rule.** A log measures its free space when it is opened, and an unknown value is unlimited everywhere. A single relay's local capacity uses the same figure.

**The same cause elsewhere.** Four of 2,500 simulator seeds with spread groups (21474836839, 21474838071, 21474838187, 21474838209) refused sends as "full or behind" long after their last fault, and in one a shard
stayed so. With the rule they pass, as do all 5,000 seeds with groups. Three more recorded runs at 208cde53, seed 141 among them, had 340 faults, 58,794 saved messages and no violation.

**Not built.** Eviction still trusts one reading of the capacity. A relay whose replicas are replaced by small ones may delete history before it has found larger ones; I have not run that. Requiring
a shortage to last 30 s would cover it, but lets a history cause refusals for that long, and `TestHistoryRefusesNothingOnASmallLog` allows 10.
