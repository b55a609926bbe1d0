# The return of a paused hub

## Problem

[The worst window](wide-area-epoch.md) of `wide-area` holds the 3 s after five hubs resume. It is under 1 s only if fewer than about 1,600 of the
messages sent in them take longer. The first guess was that those wait behind the hottest hub's backlog. That is the smaller part.

A temporary build logged the hub's counters every 100 ms. These are single runs of 1,000 real relays, in seconds after resuming:

| Step | Equal priority | Exempt from niceness |
|---|---|---|
| About 6,700 old datagrams are read | 0.36 | 0.21 |
| Its ring neighbours are linked | 1.5 | 0.65 |
| The first commit, after a handshake, a query and a rewind | 1.8 | 0.95 |
| The new link's congestion window has caught up with the log | 2.8 | 1.7 |
| CPU in the first 2 s, in cores | 0.05 to 0.4 | 0.2 to 0.7 |

So a message waits for a dozen dependent round trips, and each is slow while the hub waits for a CPU.

## Changes

The proxy is 190 relays on 6 cores, whose hub gets the same 840 messages a second. Each row has one run, and other programs' load varied.

| Change | Commit | Messages over 1 s |
|---|---|---|
| None | 0fa4a26 | Proxy 1,539; full size 1,400 |
| Read the whole socket before advancing. Its last datagrams close the links that the earlier ones were answered on. | ad779ab | Proxy 983; linked after 0.5 s instead of 0.8 |
| The first hint releases pairs that have a recent message | | Proxy 1,457 |
| A backlog stops growing at 150 ms of added delay | | Proxy 2,127 |
| 1,024 hints at once | | Full size 1,921 |
| For 350 ms, answer only relays that the hub dials. 200 former peers had taken an estimated 50 ms of CPU, and cookies cost neighbours a round trip. | ad779ab | Full size 1,901 and 2,614; most neighbours linked after 0.5 s instead of 1.0 in the first |
| The hot relay is exempt from niceness | 4e507f7 | Full size 1,218 |

**These runs establish no gain of the code at equal priority.** One later run of 086609c, on an otherwise idle guest, had a worst window of 926 ms.
The proxy cannot judge the two changes to the backlog: its senders have 14 waiting
messages each instead of 3, and a new message cannot overtake its own pair's. They stay because tests show what they do: a new message arrives one
round trip earlier, and a backlog no longer builds a queue of 2 s.

The runs found two regressions of the same day. 650 sends were refused, because admission saw a commit wait of 20 s before it learned of the pause.
And about 900 messages took 14 to 23 hops, because only one attempt after a hint took the shortest path. Now all do for 500 ms.

## The benchmark

With `--relay-niceness`, the relay that receives 5% of all messages has the weight of each of the 31 others on its core. It got 15 ms of CPU
in one stretch of 290 ms, while the machine had idle cores. A relay on its own machine has a core, so `wide-area` now passes `--exempt-hot-relay`.
That makes the benchmark easier, and `docs/performance.md` gives both figures. The four smaller hubs are not exempt.

## Not built

| Option | Reason |
|---|---|
| Close every link after a long pause | Follow links refill at one a second, and a paused machine would relink all of its relays |
| A larger initial window for a replica's link | It would save up to 0.6 s, but sends a burst of hundreds of kilobytes into an unknown path |
| Resume a replica's stream without a query and a rewind | Two round trips, at the price of a second path through the recovery protocol |
