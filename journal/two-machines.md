# Two copies on two machines, and what counts as a restore

## Relays of one machine chose each other

The nearest peer won, and nothing but tests set `LocalAddresses`. Erasing one disk lost a delivered message.

| Way to recognize the same machine | Result |
|---|---|
| The interfaces' addresses | Kept. It misses containers, and relays that meet at their router's public address. |
| `/etc/machine-id` | Not used: cloned images share it, and containers lack it |
| The kernel's boot ID, hashed with the receiver's ID in a link's first frame | Kept as a preference and for `status`. It is no ban, so a test with network namespaces still prefers other addresses. |

Refusing same-machine replicas outright would stop a network that is tried out on one machine. Using them as a last resort would leave a cut-off machine committing to one disk. So they are used only while the relay knows
no other machine, or with `allow_same_machine`.

A second fault appeared while planning the move. A successor becomes primary once it has all that is committed, which a more distant one never has while the log is busy. Commits now wait for both during a handover.
In simulation that delays none by over 200 ms.

## A process that is restored with its memory

It runs one term twice, which breaks the rule that equal terms and positions mean equal records. It repeated a GCM nonce, and its rewind made the replicas discard commits.

- Each salt now depends on a keyed BLAKE3 hash of the record. The format is unchanged. Fresh randomness would rely on the kernel noticing the restore.
- Comparing positions is not enough: the restored process may have appended more than the first before it reaches anyone. Reports and rewinds carry the last 8 bytes of a record's tag.
- A claim must not stop a relay, or any replica could. The owner fetches the records, and exits only on an authentic one that it did not write.
- Absorbing the other branch as a late tail without exiting was considered and dropped: the process would go on reusing its generation's message sequence numbers.
- The first estimate of where the branches part was the last interruption of commits. It reported a false data loss when the evidence came before the dead link was noticed. The owner now probes its primary first.

Linux gives a process no way to read the VM generation ID, so that is not checked.

## `chown -R`

The stamp was identified by inode and change time. It now has two halves: inode and birth time, whose change is evidence, and the change time, whose change counts as a reboot. A copy in place looks the same as `chown`, and is caught as an image is.
The price: two such restores at once, of an owner and its primary, now go unnoticed. A stamp of the last release has only one half, so there the other files' identities decide.

## Space

Held logs were bounded by 32 GiB and 64 MiB of free space. They now share half of what would be free without them, beyond the reserves. Deleting a primary's copy to make room was rejected, because it is the owner's only second copy.
With real processes and a 256 MiB disk, a volunteer holds 102 MiB, keeps 131 free and saves all 200 of its own sends.

On a full 300 MB btrfs volume five acknowledgements got 503 before, and 200 once files are created with `FS_NOCOW_FL`. A ballast file would also serve ZFS, but whatever filled the disk would take its space too.
