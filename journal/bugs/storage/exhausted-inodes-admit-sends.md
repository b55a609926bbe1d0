# Without free inodes, sends were admitted again every second

- **Found by** a reading of the log's allocator.
- **Symptom.** 5 of 32,092 sends got 202 in 30 s although no segment could be created. Each took space that is kept for acknowledgements.
- **Cause.** The periodic check cleared the low-space state from the free bytes alone, until the next creation failed.
- **Fix.** The state lasts until a creation succeeds. That also covers a disk quota.
- **Cost.** Every send is refused until a segment can be created.
- **Test.** `scenarios/exhausted-inodes-admit-sends`, which fails at 748df51.
