# A read of cached pages blocked a shard on a stalled device

- **Found by** an independent test of [the fix for many stalled reads](many-stalled-reads-stop-relay.md).
- **Symptom.** Another account got no notice during the stall.
- **Cause.** The read started the kernel's read-ahead, which waited for the device's full request queue.
- **Fix.** The log's files have no kernel read-ahead. The cost is that a cold sequential read is slower, as at the first start after a reboot: reads of 64 KiB from one file gave 358 to 402 MB/s instead of 3,634 to 4,484, in three alternating runs.
- **Test.** `scenarios/cached-read-ahead-stops-relay`.
