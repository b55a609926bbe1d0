# Slow disks on a majority leave a shard without a leader

- **Found by** an independent test of the fixes of groups.
- **Symptom.** Two of three machines had their data on loop devices whose every block write took 250 ms, under light sends and reads, with 4 or 8 shards. Some shards had no leader for 45 s or more, while the others kept committing. It showed in 7 of 7 runs at bf346054, in 4 of 6 at dc4c931b, and not in the one run with a single slow disk.
- **Cause.** Not confirmed. The guess is that a vote's write outlasts `leaderTimeout`, which only pings scale.
- **Fix.** None yet. A majority of failing disks is outside the fault model.
- **What failed.** An in-process group did not show it, with write latencies of 0.3 to 2 s and one shard, nor with 1 s and a killed leader. So the guess is at least incomplete.
- **Test.** None.
