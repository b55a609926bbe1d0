# Storage: the relay's own log, not Pebble

## Problem

Replication needs a log with stable positions whatever the store is. An engine beside it would write everything twice, and a
message is written once, read once or twice and deleted.

## Measurement

Commit c932243, real processes, three alternate runs on a machine with a load average of 150 to 700. A message is two synced
writes of its body, two small records, and its later deletion; arrivals are Poisson and open loop. CPU is the process's own,
pacing timer included, so it omits about 90 µs a sync that the log spends in kernel workers. Neither side encrypts. Pebble
v2.1.7 had a memtable and a cache of 1, 64 and 13 MiB in the three rows.

| Load | Log: µs a message; p50; memory | Pebble |
|---|---|---|
| 100 processes, 4 messages/s each | 612, 629; 2 ms; 1.9 MiB | 2,262-2,303; 2-3 ms; 2.0 MiB |
| 40,000 messages/s of 400 bytes | 10.7-12.1; 2-3 ms; 50-64 MiB | 27.7-28.5; 6-8 ms; 143-147 MiB |
| 200 MB/s of 16 KiB bodies | 56, 60; 2 ms; 52 MiB; 213 MB/s written | 519-724; 2-4 s; 143-149 MiB; 4.5 times as many bytes written |

Two of the log's nine runs stalled and are left out of its cells: 865 µs with p50 2.8 s in the first row, and 774 µs with p50
13 s and 3.6 GiB of backlog in the last (the benchmark has no backpressure; a relay refuses at 32 MiB). In the first, 100
separate processes stalled together while the load average doubled, so the cause was outside. The second was not diagnosed.

## Details that mattered

- **Rename does not work on a full disk**, and a relay must restart there to issue its notices. Small values are two files
  that are overwritten in turn. One flipped bit then loses nothing either.
- **Torn or damaged?** A marker on the first entry of each write shows damage before the last write, but not inside it. Segments
  start as zeros, so a torn write leaves a zero sector and a bit flip does not. Entries start and end with a non-zero byte so
  that this also holds when one byte of an entry lies in a sector.
- **Truncation must erase.** Stale entries are valid at their positions, and would rejoin the log if new ones ended on their
  boundary. The manifest holds the truncation point until they are zeroed.
- **Segment size follows the rate.** 500 relays at 10 messages/s used 1.6 MiB each after 15 s, replicas included.
