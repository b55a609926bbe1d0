# A group refused sends after its disks were freed

- **Found by** an independent check of dc4c931b.
- **Symptom.** Once the free space had fallen to between 32 and 42 MiB, sends got 429 without end, also with 227 MiB free again.
- **Cause.** A group stops at 4/3 of `min_free_bytes`. The store measured only after a write, or below `min_free_bytes`. In between, nothing was written and so nothing measured.
- **Fix.** Each member measures at its tick. On real processes all sends were accepted 1.3 s after the disks were freed.
- **Cost.** An idle log makes about three `statfs` calls a second.
- **Test.** `group.TestIdleGroupNoticesFreedSpace` fails without it.
