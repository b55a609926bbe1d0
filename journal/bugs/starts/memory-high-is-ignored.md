# `MemoryHigh=` did not limit the heap

- **Found by** a design review of dc4c931b, by reading.
- **Symptom.** The kernel would throttle a relay whose garbage collector aimed at a higher limit.
- **Cause.** Only `memory.max` was read.
- **Fix.** The least `memory.high` of the cgroup and its ancestors counts too.
- **Cost.** The connection limit follows that lower figure.
- **Test.** `hostmemory.TestHighLimitIsTheLeastOfAllAncestors`, on a file system in memory. No real cgroup was tried.
