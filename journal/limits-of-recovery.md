# What recovery cannot know

Six known issues of recovery have no fix, because in each of them two histories give the relay the same inputs. The relay acts in the way that is
safe in both, or, where none is, in the way that suits the far more common one. [The promises](../docs/promises.md#what-a-relay-cannot-know-about-its-log) list the defaults.

## An old disk image beside lost disks

1. The relay loses power, and a witness gets a new disk.
2. An image is taken. The relay fails over to that witness and commits. The witness loses both directories, and the image is restored.

Every remaining disk is the same in both. The first has one failed disk, so P7 requires a start. The second has two, and loses records. With an
[absence tolerance](restore-with-absent-relays.md) of 2 the second history needs three lost disks, which make the start wait, so this remains for networks of up to seven
relays and for images of a clean shutdown.

Only the operator knows which history happened, so `declare-restore` lets them say it. It clears the keys directory's stamp and its record of a clean shutdown,
and deletes the version marks and the data directory's stamp, for every shard. The start then tolerates no lost disk beyond the proof of the absence tolerance.
The former advice, to delete the stamps by hand, missed the other shards, and left the record of a clean shutdown, which excuses up to four lost disks.
A counter in a TPM would need no operator, but a virtual one is part of the image.

## A virtual machine that is restored with its memory, and reaches no replica

1. The relay is cut off. 2. It is cut off, and its memory is from before a revocation.

No local state or clock differs. Writes are safe, because they need a commit. Refusing reads would be safe in the second history, but in the first it breaks P1:
a cut-off relay must show its failure notices within five minutes. Partitions are common and restores with memory are deliberate, so reads are served after 3 s.

## A start without the primary, or without too many others

1. The absent relays have left. 2. They hold a later membership and its commits.

Starting loses confirmed records in the second history, and waiting costs only time in the first. The absence tolerance and the statements move
this bound from one relay to three, and the price is the next case. No choice removes both.

## A running relay without its named relays

It has other peers, and could commit on them. But then a restore from its last backup, or from what any named relay stores, would find a complete-looking old
log, with nothing that leads to the new one. So it refuses sends. The override loses nothing, but makes earlier backups unsafe, which is why it is the operator's.

## A higher generation after an accepted loss

1. The lost run had a fast clock, so its generation is above the present one's. 2. A second process with the same key has run since, and committed.

A witness's membership is the same in both. Going on would ignore commits in the second. So the relay stops and follows that membership, and if its primary
is gone, needs the override again. A generation that no clock bounds would need a reachable relay that stores the last one, and the first override was given because there was none.

## A witness that stores no membership

1. The power failed before the announcement reached it. 2. It stored a later membership, and lost its disk.

In the second, the later replicas dial the owner within 20 s, so the start waits that long. Such a witness now counts as absent, so within the tolerance
the start is proved safe and does not wait (`TestWitnessThatMissedItsAnnouncementDoesNotDelayAStart`). The delay remains with fewer than seven established relays.
