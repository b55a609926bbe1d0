# Reading old mailboxes outside the mutex

## Problem

The log is written with `O_DIRECT`, so the first read of any event that has left memory goes to the device. `ReadEvents` did that under the mutex. A client that
fetches 256 old events from a disk with 10 ms seeks would stop its shard for 2.5 s. This is calculated; the test machines have no such disk.

## Options

| Option | Verdict |
|---|---|
| An asynchronous read with a completion | Every reader of the log becomes a state machine, and must cope with compaction moving the record meanwhile. |
| Reading and decrypting on the client's goroutine | Needs references to segments and keys outside the mutex. |
| **Warming the page cache outside the mutex** | Chosen. |

`FindLoad` probes with `preadv2(RWF_NOWAIT)`. If the bytes are not cached it returns a function that reads them and discards the result. `ReadEvents` stops
there, the API runs the function on the client's goroutine, and reads again. The real read stays synchronous, so nothing new can go wrong: a record that has moved
only makes a load useless. A position that is asked for twice is read at once, so a failing load cannot loop. Recent events never reach the probe.

One stream still has one read in flight, as before. The gain was not measured; a test checks that every load runs without the mutex.
