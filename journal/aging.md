# A relay that does not slow down with age

**Problem.** After 20 minutes at its peak, a relay with 200,000 accounts needed 19 s to restart instead of 4.4, and had 6.3 GiB and rising. The target is 5 s and
4 GiB for 600,000 accounts after an hour. The study blamed idempotency keys.

**Rule.** Everything stays in the replicated log. A checkpoint is a compaction pass that refers to events and runs instead of copying them. Old keys, idle pairs
and fingerprints move to immutable sorted runs, of which only an index is in memory. [Storage](../docs/design/storage.md#memory) describes the result, and
[the resources page](../docs/reference/resources.md#a-large-relay-after-an-hour) has the present figures.

## What grew

`BenchmarkAgedShard` came first: one of eight shards, with 75,000 accounts and 5,625 sends and arrivals a second, on an encrypted log in real files, in virtual
time. The machine had a load of 50 to 170 on 20 cores, so the times in this table are about four times too long.

| Minutes | Live heap, MiB | Log, MiB | Appended bytes a message | Restart |
|---|---|---|---|---|
| 1 | 152 | 203 | 1,080 | 7 to 10 s |
| 20 | 813 | 1,140 | 1,541 | |
| 40 | 1,382 | 2,209 | 1,638 | |
| 70 | 2,200 | 3,256 | 1,704 | 105 to 125 s, of which opening took 17 to 33 |

That is 17 GiB for the relay, and twice that at GOGC 100. **The guess was wrong: keys were a quarter of it.** Of the heap, 3.5 million pairs took 1.06 GiB, their
fingerprints 0.42, and 20 million keys 0.51. So an archive of keys alone would have left 13 GiB.

The same run afterwards, likewise saturated, and before the last savings of memory below:

| Minutes | Live heap, MiB | Log, MiB | Appended bytes a message | Restart |
|---|---|---|---|---|
| 20 | 274 | 2,022 | 1,501 | |
| 40 | 324 | 3,994 | 1,553 | |
| 60 | 372 | 5,909 | 1,572 | |
| 70 | 370 | 6,066 | 1,626 | 2.6 to 3.0 s, of which opening took 0.1 |

That restart met a replay of 166 MiB. The largest during the run was 419.

## Where cold state goes

| Option | Numbers | Verdict |
|---|---|---|
| Pebble v2.1.7 beside the log | Below | Rejected |
| Sorted runs in side files | Not built | The log must still hold and copy the data, to rebuild them. They need their own cipher, their own proof that they are not stale or rolled back, and a build on each follower. |
| Pairs packed in memory | About 55 bytes each and 12 a fingerprint: 3.5 GB (calculated) | Too large, and a start must read it all |
| Chunks in time order with a smaller index, as before | About 4 bytes a key (calculated) | An export could no longer find an account's keys without reading all. |
| **Sorted runs as records of the log** | 4.4 bytes of memory and 35 to 37 of log a key | Chosen. P7, encryption, restores, followers and the simulator's disks need nothing new. |

The commit "Measure Pebble as the store of idempotency keys" has the program. Each key is looked up and then added, with 20 filter bits, a cache of 96 MiB and
memtables of 16. Pebble had no write-ahead log, cipher, compression or expiry. One run, on reserved cores:

| Keys | CPU a key, µs | Memory, MiB | Bytes written a key | Block cache misses for 1,000 new keys | Longest call, ms |
|---|---|---|---|---|---|
| 1.5 million | 15.6 | 171 | 179 | 29 | 8 |
| 3 million | 22.0 | 221 | 220 | 36 | 8 |
| 6 million | 33.4 | 255 | 291 | 237 | 11 |

An hour has 20 million. Each miss is a read inside the step. The archive reads for 22 new keys in a million, because it never merges: its items expire in the
order of their runs. Pebble also starts goroutines and reads the clock, which the simulator forbids.

## The filter

| Form | 20 million keys |
|---|---|
| One ordered hash table for each of 60 runs, all prefetched together | 9.8 µs a lookup. I had expected 0.6: the misses did not overlap, presumably because each is also a TLB miss in a virtual machine. |
| **One table for all runs:** 40 bits of hash, of which the address implies 18, and a 10-bit tag | 1.4 µs, on busier cores. A lookup merges a new run into its segment, so a leader and a follower need no background job. |

The first is in the commit "Checkpoint the delivery state, and archive old keys and idle pairs". With the second, runs can be small, which shrinks checkpoints.

## Pairs and fingerprints

Unlike a key, an archived pair is often needed: for 14 to 20% of the messages. The leader reads its page outside the step and restates it in the log, so `Apply`
still reads nothing, and a pair in memory is always complete.

The first version also restored the pair's fingerprints, and archived them again. That is quadratic, and a pair that is never idle kept all of its own in memory
and in every checkpoint. Now they stay in their runs, and only a message that may repeat a lost send reads them. At a 32nd of the size, after 80 to 84 minutes:

| Version | Log, MiB | Appended bytes a message |
|---|---|---|
| Fingerprints return with their pair; half of the log is dead | 165, rising to 221 at 140 minutes | 2,878, rising to 3,100 |
| They stay; three quarters may be dead | 194, level | 1,622 |

The two changes were not measured apart. Of the 1,622 bytes, 965 are events and acknowledgements, 429 pages and their copies, and about 180 checkpoints and restored pairs.
**The price is disk:** the log is twice as large as before. With half of it dead, the copies of pages would triple (calculated).

Not built: accepting a message without reading its pair, if it is newer than the pair's run and has the same lineage and incarnation. It would save most restores, about 5% of
the engine's CPU, and allow fewer pairs in memory. But a pair in memory would then be incomplete, and a cancellation could get a false "no" unless every path merged it first.

## Checkpoints

| Question | Chosen | Rejected |
|---|---|---|
| Where? | In the log, as a pass with its mark at the end. `Apply` already had to accept any suffix. | A snapshot file needs a second encoding of the state, and a pause or a copy. |
| How does a start find it? | Its record is repeated every 1.5 MiB, and the start searches the log's end. | A position in the manifest is absent after a restore, and after a truncation it could point into a message's body. |
| Which history does a run replace on a follower? | That of the records before a position | Chunk numbers differ between replays. This also ends the follower's double count: it is now at most one chunk too many. |
| How often? | When the replay exceeds five times the estimated size, which is about eight times the real one | Three times would cut the largest replay from 400 to 270 MB, for 7% more bytes (calculated). |

Opening verified every byte, so a summary now covers all but the last 16 to 32 MiB, and the rest is verified in the background. It names the last 8 bytes of its last
record, which are an authentication tag, so it is void for any other log. Opening fell to 0.04 s, whatever the size. Old damage now costs a second start.

A replay was bound by about five dependent cache misses a record, so it prefetches 64 records at a time. That was not measured alone.

## CPU

**A message costs more than before, which was not the aim.** The engine before and after, at a tenth of the size with the limits scaled alike, for 70 minutes. Two seeds
ran at the same time on four reserved cores. The later version also has the other changes of the engine since then.

| In the last 10 minutes | Before | After |
|---|---|---|
| CPU a message, µs | 65, 65 | 73, 73 |
| Appended bytes a message, which go to two replicas too | 1,739, 1,739 | 1,636, 1,649 |
| Live heap, MiB | 211, 212 | 43, 43 |
| Log, MiB | 308, 308 | 617, 618 |
| Restart, s | 8.1, 8.1 | 0.4, 0.5 |

In a profile, passes take 5%, archival 3%, the filter 3% and the restoring of pairs 5%, mostly in system calls. Since then, a trim behind a checkpoint skips the pairs, whose walk
was over 2%. At the full size the old version's larger tables and collections should cost it more; that was not measured under equal conditions.

## Memory of a real relay

Real processes on an idle machine: 600,000 accounts on 8 cores, 45,000 sends and as many arrivals a second, 20 peers at 80 ms, after 110 s. One run each.

| GOGC | Private memory, MiB | Live heap, MiB | A collection every |
|---|---|---|---|
| 100 | 4,935 | 2,682 | about 14 s |
| 50 | 3,828 | 2,591 | about 6 s |
| 25 | 3,254 | 2,664 | about 3 s |

The last two runs then restarted the relay under load, which took 27 and 30 s. Each shard had about 2 s of replay; the rest was
[the ring](rejoining.md). The run was not repeated after the ring's later changes.

An hour adds about 1.4 GiB of filters and pairs, and 0.5 of pair keys. Less the savings below, that makes 4 GiB live and **over 5 in all, so the target is missed** (calculated).
The next candidates are the 248 bytes of a pair in memory, the 15 MB of recent bundles in each shard, and a filter with 3 bytes a key.

The intervals are calculated from the headroom. A collection took 1.6 s of CPU, so 25 costs about half a core. The default now allows 768 MiB and an eighth of the heap, which
changes nothing below 877 MiB. The heap profile showed three more costs that grow with age:

| Cost | Change | Saves, calculated |
|---|---|---|
| Two generations of pair keys, each just over a power of two | 700,000 keys instead of 1,048,576. On the trace, misses rise from 10.2 to 11.3%; with 350,000 they are 17.6%. | 700 MB |
| Each stream's cursor kept a 512-byte block of an arena alive | A copy | up to 290 MB |
| Half of an account's data was for moves and losses | A separate object | 130 MB |

`benchmarks/aging` ran to its end only at a small scale: 7,500 accounts, four peers, 270 s, a retention of two minutes, reduced limits and shared cores. The relay's memory was
level at 83 to 87 MiB from 100 to 220 s, through 23 checkpoints and 107 runs. A restart took 3.5 s. All 251,892 saved messages arrived once and in order.

## An hour on real processes

One shard's 75,000 accounts with one peer of the same size at 80 ms, at e78fea87, on four cores of a saturated machine. Half of its sends stayed on the relay, which saves keys and pairs. The
[resources page](../docs/reference/resources.md#a-large-relay-after-an-hour) has the figures; from minute 54 on, the memory stayed near 1,190 MiB. All four logs took 18 GiB.

```sh
meshlab generate --compact --accounts 150000 --relays 2 --placement zipf --largest-share 0.5 --focus 1 --hot-share 0 \
    --conversation-share 0.8 --rate 11250 --duration 3930s --fault at=3900s,action=restart,relay=0 --seed 1 --out hour
meshlab bench --workload hour --product-limits --rtt 80ms --warmup 10s --limit process.accounts_per_shard=80000
```

After 39 minutes the live heap was 520 MB, in samples of 8 MB: filters 97, pairs 80, pair keys 58, accounts' state about 70, write buffers 28 and subscriptions 24. No part dominates, so **no single
change reaches 4 GiB**. Only the pair keys were cut: a slot's name is now a hash of 16 bytes, which saves 32 MiB a shard when both generations are full (calculated). The other large term is the collector's headroom,
1.3 GiB for the whole relay; halving it costs about a quarter of a core (calculated), and was not done.

A later start from that log, without load, took 3.1 s on the same machine. The replay was 0.8 s of CPU time, of which loading the runs' indexes was 0.3.

## Reads

Kernel read-ahead is off, so that no step waits for it. The store now detects sequential reads, and has a goroutine advise up to 8 MiB ahead. The load of a single record
covers its entry instead of 64 KiB. `meshlab mailbox --messages 600000`, on four reserved cores:

| Seconds, three alternating runs | 6b503134 | Now |
|---|---|---|
| First read, from the device | 3.7, 3.1, 4.2 | 1.9, 1.9, 2.0 |
| Restart | 2.1, 1.6, 1.6 | 1.6, 1.3, 1.4 |
| Read after it | 1.7, 1.8, 1.9 | 2.0, 2.1, 2.1 |
| Restore | 4.9, 5.1, 5.6 | 2.9, 2.8, 2.8 |

The read after a restart is slower because the start no longer leaves the whole log in the page cache, presumably.

## Limits

- Unread mail still takes 32 bytes of memory an event, and keeps its pair there. So do pairs with automatic retries. A checkpoint restates both, and every pending message.
- A repeated old key, a `retry`, and a message whose sender has lost its keys still read the disk inside the step, for at most a second. Waiting outside it would need
  a second queue that keeps a sender's order.
- After a start, finding the entry at a trim's mark can read 4 KiB inside the step.
- An account is charged only for the runs of which it has at least 1/4,096.
- If a checkpoint falls just before an archival, a replay can hold that run's keys twice, until they expire.
- A group's log had no summary. [A later entry](memory-of-an-aged-relay.md) adds it, and changes several limits of this one.
- The first start after an upgrade replays everything, and holds all keys in memory until they are archived.
