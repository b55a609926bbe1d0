# Keeping a relay within 30 MiB for weeks

## The problem

Every table had a limit, but the limits suit 100,000 messages a second. A typical relay must be held down by expiry instead, and a
short run cannot show whether it is.

## Expiry that never came

Virtual time, 24 hours at 4 messages a second in new pairs; heap of the delivery engine:

| Life of the relay | Before | After |
|---|---|---|
| an epoch every 10 minutes | 7.0 MiB | 7.0 MiB |
| no new epoch | 72.8 MiB, 331,235 pairs | 7.4 MiB; 7.5 after 14 days |
| a restart every 50 minutes | 180.9 MiB, 331,011 pairs, 262,025 statuses | 7.4 MiB |

**No new epoch.** A pair stayed until its epoch was retired or the table held 7.3 million. A lower `pairs` would refuse a hot
account's senders. Always dropping by calendar time would make small networks depend on clocks. It now happens above 16,384 pairs.

**Restarts.** A replay made everything new again. Taking ages from the calendar clock was rejected: a clock that jumps forward would
expire the IDs that prevent duplicates. The log now has one 18-byte tick for each minute of uptime with traffic, and a replay counts them.

## Real processes

| Change | Measure | Before | After |
|---|---|---|---|
| `GOGC` 25 when quiet | idle with 2,301 peers | 18.8 MiB | 14.2, 14.8, 14.9 |
| | at 4 messages a second | 32.8 MiB | 26.8, 26.8, 27.4 |
| Returning memory on becoming quiet | idle, a million messages in a mailbox | 230 MiB | 47.5, 47.9 |
| | idle, after emptying it | 208 MiB | 14.8, 14.9 |
| Both, with `history_messages` 32,768 for 262,144 | soak, 20 relays, last minutes | about 1,500 MiB and rising | 730, flat from minute 15 |
| Releasing buffers during traffic | soak, minutes 10 to 15 | 672 MiB | 517 |

Each figure is one run. The mailbox's earlier figures are after 15 s and the later ones after 20 s; the runtime would have returned
part of that memory by itself over some minutes. The history's own gain was not isolated: it was 11 and 14 MiB of two live heaps before, and
2 and 4 MiB of two afterwards. Its price is that a relay above 9 sends a second, instead of 73, keeps idempotency keys for under an hour.

The store already released its buffers after 5 s without a write, but a relay that carries messages always writes sooner. So one
copy of a log to a new replica left up to 15 MiB there for good, and 5 MiB in the transport's pool.

The first soak has no verdict from the checker: its directory was deleted by mistake at 1,725 s.

## Building a full table on six cores

40,000 peers do not fit, and 2,300 peers of 80 accounts would need about 190,000 links among themselves. So an eighth of the peers
host the ring neighbours and the advertised accounts, and the rest a few followed accounts each.

Changing the epoch under those peers failed twice, with 10 s and with 115 s of lead time. They share one process, fell behind, took each
other for dead and did not recover within two minutes. In that storm the measured relay forwarded 394,000 lookups and its heap reached
64 MiB. The epochs are now published first, and the peers join 24 at a time.

## Disk use that kept rising in the soak

Real processes, one run each: 8 relays, 800 messages/s, one relay killed a minute. The runs overlapped on 2 cores, beside builds and tests.

| Minutes | 10 to 15 | 25 to 30 | 40 to 45 | 65 to 70 |
|---|---|---|---|---|
| 1e01e7e: peak disk; mean memory, in MiB | 1,617; 313 | 1,911; 368 | 1,970; 388 | |
| Segment fix (17fe012) | 1,035; 331 | 1,098; 352 | 1,125; 358 | 1,155; 413 |
| And the pair fixes (fbb3c33), with `retention` 9m | 1,070; 328 | 1,116; 349 | 1,154; 350 | |

**Segments.** Own logs were flat after 8 minutes; the copies were not. The allocator took the speed of a catch-up for the write rate, so a new
copy of a 33 MiB log got 96 MiB, and needed many minutes to use that up. Churn turned more and more copies into new ones. A copy or a restore now
announces its backlog, and gets segments of an eighth of it. Capping every segment at a share of the log was rejected, since busy relays need large ones.

**Pairs** had two leaks, which only the limits bounded. Both were found by reading the code, and each has a test in virtual time.

- Compaction copied a pair without its age, so a replay made it new. A relay that both compacted and restarted within each hour never dropped one. The
  earlier test of restarts missed this, because a typical relay's log lasts longer than an hour. The copy now carries its age.
- Each restart of a sender restarted the hour for which its earlier IDs are kept. They now go after one to two hours.

The soak does not isolate their gain. Its 400 accounts allow only 160,000 pairs, which also flattens the second row, and the third row's mean disk use still
drifts from 930 to 1,012 MiB between minutes 10 and 50.

Copies of departed owners, retired logs and witness entries are bounded by `max_held_logs`, 32 logs and 4 MiB.

## The remaining drift

Samples of that third run's files show two parts. The copies varied between 635 and 718 MiB with no trend, as churn left 17 to 19 of them. The relays' own logs
rose from 282 to 317 MiB. A log is twice its live records plus the slack, and a pair lives until its epoch is retired, which is up to 15 minutes
whatever the retention. A restarted sender's IDs stay for up to two retentions more. So that run probably converged slowly, but the live records were not counted.

Two runs with `retention` 5m and an epoch every 3 minutes do not show the drift. Means in MiB:

| Minutes from | 10 | 15 | 20 | 25 | 30 | 35 | 40 |
|---|---|---|---|---|---|---|---|
| 9817667 with the transport change of 845dd98: own logs | 273 | 281 | 285 | 287 | 280 | | |
| Copies | 665 | 654 | 607 | 632 | 630 | | |
| Memory | 311 | 268 | 282 | 273 | 282 | | |
| 845dd98: own logs | 272 | 278 | 287 | 286 | 283 | 289 | 290 |
| Copies | 629 | 628 | 611 | 636 | 636 | 645 | 638 |
| Memory | 234 | 237 | 240 | 274 | 254 | 271 | 267 |

The second run's memory rose by 12% at minute 25 and then stayed there, below the first run's. That step is not explained.

With the default retention, the rise of the first hour is expected: this trace has 63,104 distinct pairs after 10 minutes, and 123,958 after 45. The 70-minute
run of 17fe012 was flat from minute 55, at 411 to 414 MiB of memory and 1,068 to 1,088 MiB of disk.

## Not fixed

- A start reads every log, its preallocated space and other relays' copies included, before the relay answers anything. With a
  million messages, a restart took 1.5 s alone and 6.6 to 6.8 s with 500 MiB of copies as well.
- Filling that mailbox peaks at 250 MiB for a 31 MiB index. Half of the allocation is the log's tail buffer being resized.
- An unread message keeps its index entry and its pair in memory. Bounding that needs an index on disk.

## An earlier, larger soak

20 relays, 1,000 accounts and 2,000 messages/s, before relays released their buffers after a burst. In successive 5-minute
intervals all relays had 334, 550, 672, 746, 726 and 730 MiB of memory, and 1.8, 2.8, 3.1, 3.3, 3.5 and 3.5 GiB of disk. All
3,422,806 saved messages were delivered, with a p99 of 145 ms. With that release, the first three intervals took 284, 445 and 517 MiB.
