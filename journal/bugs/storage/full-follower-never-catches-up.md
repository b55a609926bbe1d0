# A follower with a full disk never caught up

- **Found by** an independent check of dc4c931b.
- **Symptom.** A backlog filled one machine's smaller disk. After the logs had shrunk to a third of it, the follower still had 0 MiB free and stayed behind until a restart.
- **Cause.** It deleted its segments only once the snapshot's checkpoint was durable, and that record waited behind entries that the disk could not take.
- **Fix.** If that checkpoint lies beyond the allocated segments, the file is reset. The manifest that drops the segments holds the checkpoint, so a crash loses no term or vote. Held frames wait for the new checkpoint. On real processes it caught up in 0.4 s.
- **What failed.** The first test passed without the fix, because a follower replays committed entries from memory. It now waits for the follower's acknowledgement.
- **Cost.** A group's manifest can have metadata. dc4c931b ignores it, and would take a log that crashed just then for an empty one. A follower that is not behind the trim point waits for the next trim, because it must keep what it has acknowledged.
- **Test.** `group.TestFullFollowerCatchesUpAfterTrim` and `TestCrashWhileFullFollowerFreesItsSegmentsKeepsItsTerm` each fail without their part.
