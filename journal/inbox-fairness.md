# A shard's inbox: time slices and flow queues

## Problem

The first inbox was a FIFO of 8 MiB, and a step drained all of it. That was fine up to about 75% load. On real machines
(the 1,000 largest relays, `3713c1a`) the largest relay never recovered from a 30 s pause. 90 s later its step histogram showed the cause:
in 10 s its seven shards made 710 steps, and 61 of them took 0.25 to 4 s.

Everything else that needs a shard gets a fixed amount of work per turn at the mutex: 256 sends, 256 events, 32 handshakes, 32 key
agreements, one commit. With one turn a second, the relay saved no message for 100 s, abandoned 32,957 of 36,132 handshakes and recruited 96 replicas. Peers retried, which
kept the inbox full. A step of over 2 s also looks like another pause to the transport. This is receive livelock. A single mutex and the kernel's socket had
avoided it by accident, since one read returns 32 messages.

I had expected a bound in bytes to be enough. It bounds memory, and not time: a datagram of lookups costs 100 times more than one of log records.

## Options

| Option | Verdict |
|---|---|
| A smaller FIFO | Drops replicas' acknowledgements and handshakes as readily as anything else. Not built. |
| Priority by content | Datagrams are encrypted until the shard has spent the time on them. Not possible in the reader. |
| Drop by age (CoDel) | Reliable streams must be processed at some time anyway, and their windows already react to delay. Not built. |
| **Flow queues by session, and a time slice** | Chosen. What must be prompt is sparse, so RFC 8290's rule finds it with no knowledge of the protocols. |

## Measurements

Real processes on a shared machine, one run each: 400 relays at 80 ms, the largest with 150,000 accounts in 5 shards and 8,100 sends and as many
arrivals a second, paused for 30 s. The two mechanisms were not measured apart, and the FIFO was not run on this workload.

| Relay's CPU | Slice | After the resume | Its retransmissions for each first attempt | Duplicates among arrivals |
|---|---|---|---|---|
| 2 cores, 65% used | 8 ms (`2f14068`) | 2,000 links in 2 s; normal service after 9 s; p99 229 to 328 ms | 0.03 | 1% |
| 4 cores shared with 7 busy loops: 1.4 cores, about 90% used | 8 ms | No collapse, but pending messages grew to 77,000 until the load ended; p99 11 s | 0.43 | 19% |
| The same | 8 to 64 ms (`9cd3e3e`) | Saves again after 12 s; pending messages peak at 46,000 and fall under full load; the last message of the backlog after 46 s | 0.13 | 6% |

In the second row the fixed slice had overcorrected. The inbox got a quarter of the time, so the shard went on saving new sends while the
receipts of earlier ones waited, and then retransmitted those. The slice now equals the time for which the inbox went unread.
The third row also has five minutes of changes to other layers, so not all of its gain need be the slice's.

No message was lost or failed in any run. The sends that fell due during the pause, about 240,000, were refused as a backlog.
