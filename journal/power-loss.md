# Power loss in virtual machines

## Problem

No test had combined the loss of unsynced writes, a file system's journal replay and a new boot ID. The start-up protocol depends on all three: if a replay
changed an inode's creation or change time, a power loss would look like a file copy, and one of a relay and its primary would block both.

## Method

- Each relay ran in its own QEMU guest, under software emulation: Debian's Linux 6.1, BusyBox, ext4 on a virtio disk. 8 or 12 guests shared 4 cores, so no time here is a benchmark.
- A power loss is SIGKILL of QEMU. That drops the guest's page cache, but not what reached the host. So the disk was a small NBD server with a **volatile write cache**:
  each 512-byte sector written since the last flush then got a random one of its versions. Half of the losses waited up to 100 ms to fall just before a flush.
- The client and the checker are those of the [third check](third-check.md): P1, P2, idempotency keys, statuses, cursors and second reads. Each relay also created and
  revoked a token about twice a second, and its list of tokens had to show every confirmed change.
- Four of the eight runs had 64 KiB of segment size and compaction slack, so that files were often created and deleted.

The rig is not part of the repository.

## Controls

| Control | Result |
|---|---|
| 256 KiB written with `fsync`; without; with `O_DIRECT` but no flush | all survived; none; none |
| Boot IDs | all distinct |
| Every guest's disk rolled back by 4 s of traffic, which is outside the fault model | The checker reported 213 lost, 457 falsely delivered, 2 duplicates and wrong tokens. |

## Results

| Code | Guests | Who lost power, under load | Losses | Saved messages |
|---|---|---|---|---|
| 0fa4a26 | 12 | a sender; a relay with both replicas; a recipient | 5 | 5,772 |
| | 12 | sender and recipient; a relay with both replicas, and twice more while starting; the same just after SIGTERM; all at once; all just after SIGTERM | 38 | 17,682 |
| | 12 | as the first row; all; one relay that then got an older image, of a running and of a stopped relay | 21 | 24,028 |
| 0bf65af | 8 | all, and twice more while starting | 24 | 2,561 |
| | 8 | a relay with both replicas, and twice more while starting; another with its replicas | 12 | 4,514 |
| | 8 | all at once; all just after SIGTERM | 16 | 5,830 |
| | 8 | all, twice | 16 | 6,469 |
| | 8 | a relay with both replicas, after SIGTERM and without; sender and recipient | 8 | 4,603 |

**No check failed.** All 71,459 saved messages arrived once and in order, and 4,308 new tokens and 4,036 revocations held. No start needed the operator, and none mistook
a power loss for damage or a copy. Five starts fetched a tail that only a replica had synced. Both older images were detected and restored.
One to three relays were ready 3 to 10 s after their guests had booted, an older image after 30 s, and a whole network after 22 to 47 s. In the run that was examined, most of that was the overlay's join.

## What went wrong in the rig

- A ninth run has no verdict. After one loss Linux refused to mount the disk (`JBD2: journal transaction 94 is corrupt`), and the other 11 relays waited for that one, as
  documented. The likely cause is a torn 4 KiB journal block that failed its checksum. The runs with 8 guests used ext4 without `metadata_csum`, and it did not recur.
- With 12 guests, some kernels miscalibrated their clocks, which ran about five times too fast and so stepped back by minutes at the next boot. In that run two messages failed
  early as `unknown` and were settled as delivered, which is what [delivery.md](../docs/design/delivery.md) specifies for such a step.

## Not covered

Physical disks, other file systems, epoch changes during a loss, and loads at which a relay batches heavily.
