# Reading a backlog from a stalled device stopped the relay

- **Found by** an independent test of [the fix for blocked reads](stalled-read-hides-notice.md).
- **Symptom.** A client paged through messages of 14,000 bytes when the device stalled. The shard answered nothing and gave no notice.
- **Cause.** `FindLoad` took 4,096 bytes in the read window for the whole entry, so the rest was read in a step. It also ignored the next segment, probed only a range's first and last page, and trusted its last load for ever.
- **Fix.** It requires the whole entry in the window, or else probes every byte of the read-ahead in each segment. The last load counts once.
- **Cost.** A probe copies up to 64 KiB from the page cache.
- **Limit.** A page that the kernel evicts between the probe and the read is still read in the step.
- **Test.** `scenarios/stalled-read-of-backlog-stops-relay`.
