# A benchmark on 250 machines without a control channel

Each machine gets at most 1 GiB of shared input and returns about 250 KB, and machine time is costly. The trace has 63 M rows.

## Input

As CSV, graph and trace would take over 2 GB. The compact form is the snapshot (647 MB), a delta per epoch (30 MB when 10% of
accounts change) and a seed. A shard needs the rows that it receives as well as those that it sends, so it draws all of them.

| Change | User CPU of `prepare`, one run each | Wall time on 4 threads |
|---|---|---|
| First version (shard 0) | 79 s | 40 s |
| No follow check for strangers in a sparse graph (shard 0) | 67 s | 32 s |
| The same, with rows filtered in a separate pass (shard 3, busier machine) | 78 s | 34 s |
| Draws batched, so that cache misses overlap (shard 3, busier machine) | 64 s | 35 s |

We guessed 200 ns a row. The profile showed 800 ns, nearly all in dependent cache misses.

## Exact accounting

| Option | Verdict |
|---|---|
| A count and a checksum per pair of shards | Not exact: a failure with an unknown outcome may or may not have arrived, and then the sums differ legitimately. |
| Lists of the exceptional messages | With 10% of relays offline, tens of thousands a shard. |
| **One state byte a message at each end** | Both ends know the list of messages from the trace, so `merge` only zips two strings. |

The hot recipient's shard has 3.7 M rows, a tenth from senders that are down: about 200 KB of entropy. Both ends know the
fault schedule, so they sort those rows into their own group, which makes the strings almost constant. With the real trace and
synthetic outcomes and latencies, the history part of a summary was 66 KB, and 124 KB for the hot shard.

## Power loss

A shard writes its history before each send and after each observation, with the cursor in the same block as its event.
Buffering would lose exactly the confirmations that a power loss tests, and resuming from the last acknowledged cursor would
report false duplicates.

## Rehearsals (real processes, one machine)

4 shards of 40 relays, 80 ms, 300 then 600 messages/s, 10% offline, churn, an epoch and 4 hubs paused. One shard was killed with
SIGKILL and resumed 3 s later; that keeps the page cache, so it is not a real power loss.

| Run | Saved and delivered | Violations | p99 | Worst window | Packets per message |
|---|---|---|---|---|---|
| 1 | 12,974 | 0 | 606 ms | 1,540 ms | 134 |
| 2, with a later build of the relay | 13,036 | 0 | 475 ms | 721 ms | 110 |

Run 1 had infinite latencies when the hubs resumed. One possible cause was ours: `resume` also ended an announced outage, which
now has its own `outage_end`. Run 2 had none. Nearly all packets were overlay repair: run 1 had 146,000 lookups in 48 s.

At first a late shard or a failed publication aborted that shard, and `merge` refused an incomplete set. One lost machine would
then have wasted the other 249. Both now continue, report the problem and exit with status 1.
