# A stalled disk stopped the whole relay

- **Found by** an independent tester, with `fsfreeze`.
- **Symptom.** While the data or keys directory blocked writes, the relay answered no request and gave no failure notice. Nothing was lost.

| Cause: a call under the driver's mutex | Fix |
|---|---|
| `io_submit` blocks in spite of `RWF_NOWAIT`. As a raw call it also kept its processor. | It is an ordinary system call on its own goroutine. |
| A store to the mapped commit mark blocks in a page fault. | A goroutine writes the mark. `Log.Committed` advances only afterwards, so a rollback by one reported commit is still detected. |
| `unlink` blocks. | Removals run in order in the background. A creation waits for them, and so do reports after the version marks were deleted. |
| A lookup or listing waits for a blocked creation. | The directory's names are kept in memory. |
| A read waits for a descriptor, or for the journal to record the access time. | Writes take at most half of the descriptors, and files have `O_NOATIME`. |
| A copy of a log to or from a replica reads the device. | Its batches are loaded in the background first. |

## Cost

Real processes on 32 cores: 40 relays, 80 ms round trip, 6 s of load, three alternating runs. A relay that batches reports each commit about one batch later.

| Load | Version | CPU, µs a message | Save p50, ms | Delivery p50, ms |
|---|---|---|---|---|
| 5,000 messages/s | before | 496, 522, 522 | 104, 104, 104 | 252, 252, 254 |
| | after | 569, 601, 569 | 113, 112, 113 | 270, 270, 270 |
| 200 messages/s | before | 2,658, 2,458, 2,758 | 82, 82, 82 | 244, 244, 244 |
| | after | 2,858, 3,092, 2,950 | 82, 82, 82 | 244, 244, 244 |

## Tests

`scenarios/stalled-disk-hides-notice`, which is skipped without a loop device or `fsfreeze`, `TestCommitIsReportedOnlyAfterItsMarkIsWritten`
and `TestCopiesLoadTheirBatchesInTheBackground`.

A device that blocks reads too was [another bug](stalled-read-hides-notice.md).
