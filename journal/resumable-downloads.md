# An epoch arrives wherever links work

## Problem

Behind a path that silently drops packets of over 1,400 bytes, a relay kept all its links, since datagrams have at most 1,200, but never got
another snapshot: the TLS ClientHello alone is larger. Its accounts stopped receiving at the next epoch. A filter on TCP did the same. A snapshot
could already travel inside a link, but that was tried only with a peer that advertised no endpoint.

A second fault was the time limit. A download got 1 minute, doubling after each expiry, and an unfinished part was thrown away. By arithmetic, the
281 MB base at 5 Mbit/s (7.5 minutes) would be abandoned after 1, 2 and 4 minutes, and succeed at the fourth attempt if nothing interrupted it.
A line below 35 kbit/s never finished, because the client demanded 64 KiB in each 15 s.

## Options

| Option | Assessment |
|---|---|
| Always use the link | One path, but every byte then passes the node's mutex and a window of 3 MB/s at 80 ms, and a tunnelled peer's gateway. |
| Lower the TCP segment size | Mends the MTU only, not a filter. |
| Detect the black hole, and remember a mode | One more state with its own expiry, to save 5 s an epoch. |
| No time limit, and no resumption | A source that trickles would hold a relay for ever, and a nightly power cut would still lose the part. |
| **Keep every byte, and then move on freely** | Chosen. Once leaving a connection costs nothing, a stall, a slow source and a broken path all get the same treatment: the next path or source. The adaptive timeout is deleted. |

HTTP's `Range` did not fit. The server chooses a transfer's content from the snapshots that the client names, so an offset means nothing until both
agree on the content. The client therefore sends the first 80 bytes that it has, which name a delta's base and target or a revision's predecessor.
The server skips only if its own transfer starts with them. Deltas are deterministic, so any source can continue another's.

## Details that were wrong at first

- An upload of a publication shared the partial file. Anyone can repeat a public manifest with a junk body, which would have destroyed a running download. Uploads have temporary files.
- The collector deletes unneeded files after 10 minutes, and runs after each failed download. It would have deleted the revisions that wait for a slow base. A running download's lock now counts as a use, and a partial file lasts 3 days.
- A slow relay's only source might not offer the snapshot again for 15 s. The last source that made progress is tried again unasked.

## Measured

Real processes, one run each, on a machine with a load average of 70 on 32 cores.

| Case | Result |
|---|---|
| Packets over 1,400 bytes dropped; all TCP dropped; each connection cut after 20 kB | active 4.7, 4.7 and 15.0 s after the other relays |
| 2,000,000 accounts and 60 M follows through `tbf` at 5 Mbit/s, with the relay killed after 200 s | active after 491 s, of a lead time of 1,800; 293.5 MB on the wire, headers included, for the 281 MB base |

The lead time of a new base now grows with its size, from about 3,500,000 accounts on, since 10,000,000 would need about 40 minutes on that line.

## What remains

A hostile source can append wrong bytes, or answer from the start. That costs the part once each time that it is chosen, and the hash catches it.
A source without the earlier base cannot continue a delta from it; the download then starts the whole base, which any source can continue.

## Independent check

| Attempt | Result |
|---|---|
| A later epoch is published while a base is partly downloaded, which is the normal case at one epoch in 10 minutes | **The download started again:** 510 kB more, with 492 of 509 kB stored. The new transfer began with the new revision, and replaced the partial base when it got there. A base that needs longer than the interval between epochs would never have arrived. A transfer now ends before any part of which bytes are stored, and the next request resumes there. See `TestLaterEpochKeepsWhatHasArrivedOfEarlierParts`. |
| By reading: a kill after the last byte, a partial file that is too long or has a hole, a base that was collected meanwhile, two sources that choose different deltas | Each costs at most that part once. |

## Tests that relied on the fault

Five scenarios kept an epoch from spreading by rejecting TCP. Two then failed in their set-up, one did so only now and then, and two passed without their trigger.
They now make the peers' caches read-only, with the same assertions.
