# Many reads from a stalled device stopped a shard

- **Found by** an independent test of the fixes for [stalled reads](stalled-read-hides-notice.md).
- **Symptom.** After reads by 200 accounts, another account's requests timed out, and it got no failure notice.
- **Cause.** The probe of the page cache, `preadv2` with `RWF_NOWAIT`, starts read-ahead. Once the device's request queue was full, it blocked under the shard's mutex.
- **Fix.** The probe uses `mincore`, which starts no I/O.
- **Cost.** Three system calls instead of one for a probe of cached pages, and no copy. Not timed.
- **Test.** `scenarios/many-stalled-reads-stop-relay`, which fails without the fix.
- **Rejected.** `cachestat` needs Linux 6.5, and counts pages whose read is incomplete.
