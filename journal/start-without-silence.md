# A starting relay forwards while it reads its logs

Real processes: `meshlab mailbox` (a million messages, 0.9 GB of logs) on 4 cores of a busy machine. A client polled `/readyz`,
which takes the driver's mutex, every 10 ms. A gap between answers is a time in which the relay could handle no datagram either.
Old (720b947) and new ran alternately.

## Problem

The known silence was the scan in `replica.New`, before the socket was read. The measurement showed a second one: the replay into
the delivery engine. That one is worse, because by then peers have links and route through the relay.

| Seconds, three runs | Old | New |
|---|---|---|
| Restart: gap at the launch and scan | 3.75, 2.16, 2.95 | 0.22, 0.19, 0.19 |
| Restart: longest later gap | 1.37, 1.41, 1.52 | 0.15, under 0.1, 0.26 |
| Restore of an erased directory: longest gap | 3.32, 1.90, 3.16 | 0.22, 0.19, 0.21 |
| Restart until ready | 5.1, 3.6, 4.5 | 5.9, 6.4, 3.9 |
| Restore until ready | 8.8, 5.9, 9.4 | 8.6, 9.1, 7.6 |

The first row is the gain of the scan's change, and the next two that of the replay's. The time until ready may have risen: the
relay now answers the polls and joins meanwhile, and the runs are too noisy to say.

## Design

- **The scan is one offloaded job.** A scan in slices would still hold the mutex during each read of a cold disk. Replica frames
  wait in a queue of 8 MiB, because an owner repeats a request only on a new link.
- **One job, not one for each role.** Held logs could be served before the relay's own is verified. But only the own log shows
  that the data directory belongs to another relay, and serving that relay's copies would let their owners retire them.
- **The replay runs in batches of 256 records** under the mutex. It changes state that epoch events and arrivals also read, so it cannot be offloaded.
