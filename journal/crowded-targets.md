# The ring neighbour of a silent hot account

## Problem

In [run 21](scale-runs.md), 36,000 relays sent 7,500 messages a second to one account, whose relay went silent. Its ring neighbour coped, on an average machine, but would not on a slow one:

| Seconds of silence | Requests a second | Their end |
|---|---|---|
| 0 to 10 | 9,000 | 7,800 failed as `overloaded`, because the 4 MiB for the silent link were full |
| 10 to 20 | 8,500 | the link ended; `target_absent` |
| 20 to 40 | 3,500 | one probe for each sender in 10 s |

## Options

| Option | Decision |
|---|---|
| Earlier hops answer from a cache and hold the watches, as a tree | Not built. It is the only one whose load does not grow with the senders. But dozens of watchers would release all backlogs at once, and the one watcher's pace is what protects the returning relay. |
| Earlier hops answer only repeated probes from a cache, so that every new message can probe | Not built. At the return, new messages would still wait behind the backlog in the hot relay. |
| **The neighbour says that the target is crowded, and origins then skip the retry and probe rarely** | Chosen. The neighbour also stops queueing after 64 KiB and 2 s of silence. |

Each sender now costs the neighbour one request, and one more every 30 s. For run 21 that is a first wave at the account's own rate, which falls by half every 3.5 s, and then 1,200 a second (calculated).
**It is still proportional to the senders,** and so are the hints, which take 15 s.

## What failed

The first version believed every such report. A relay that drops messages and calls their targets crowded then gave `TestDroppingRelayIsRoutedAround` a p99 of 83 s. The report now counts only at a relay whose
audits have confirmed earlier reports, and one false report ends that. The test has this case, with the same result as for a false report of absence.

New messages first probed every 90 s. That would be the wait of 5% of all messages whenever the watcher is congested, and so sends one hint in each round trip.
