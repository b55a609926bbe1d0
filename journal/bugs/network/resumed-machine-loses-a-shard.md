# A resumed machine dropped every frame of a shard that it had led

- **Found by** the counters of [run 39's rehearsal](../../scale-runs.md#39-full-size-again).
- **Symptom.** After a pause of 20 s, a machine of the largest group counted 450 to 1,100 frames a second as `unknown_shard`, until it was killed a minute later. Messages between the group's own accounts then need retries and detours.
- **Cause.** A process keeps the announcement of a shard that it still runs itself until it has detached that shard. A resumed machine can read it from its former link, and again from the link that replaces that.
  It kept the first, whose link had ended, and no process repeats an announcement on a link. This is inferred: the rate is about one shard's traffic with that machine's four, and the machine replaced 106 links in the second of its return.
  A run with six peers on one host did not show it.
- **Fix.** Of two equal terms the later announcement is kept, as for any other shard.
- **Cost.** None.
- **Test.** `channel.TestSiblingFollowsAShardThatIsAnnouncedOnTwoLinksBeforeItIsDetached`, which fails without the fix.
