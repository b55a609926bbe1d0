# Shortcuts for conversations

## Problem

60 to 90% of messages continue a conversation, and each took the whole route again: 2.5 hops and 203 ms at an 80 ms round trip.

## Decisions

**The home is named inside the sealed packet.** The path in the header also names the origin, but any transit relay can change it.
Nine bytes under the pair's key need no signature, and no claim has to be verified.

**Only the origin uses an entry.** A transit relay would have to read the target's ID from the snapshot for every request, which is a page fault on a quiet relay.

**The recipient offers and the sender dials.** If the recipient dialled, the link would be up a trip sooner, but every request would carry an endpoint, and a
busy sender would be dialled by thousands. With an offer, both ends apply their budget, and traffic without conversations carries none.

**A link opens at the first message only where that pays.** In the generated traffic 14% of later messages are second ones (computed), so waiting for the
second cannot reach 90%. Always dialling adds a handshake to every message of a trace without conversations. So a relay counts first and later messages,
and offers a link if the transits that it expects to save are at least two.

**An attempt over a shortcut is a path of its own.** At first only first attempts used a shortcut, and their answers counted for the shortest path. With a
transit relay that dropped half of the messages, retries then kept taking that path, because the answers over the shortcut said that it worked:
p99 was 2,064 ms. Now attempts alternate between the shortcut and the address, and neither's outcome counts for the other: 252 ms.

**The receipt carries the acknowledgement.** A last hop has no detour, so its acknowledgement may wait 150 ms for the receipt. That saves one of three
packets, and delays the repair of a lost datagram by 125 ms. Only a message straight from its origin does this, because it is not among the slowest.

## Results

Simulated, 300 relays with 4 messages/s each, 80 ms, one seed, before the acknowledgement was delayed:

| | 80% conversations: off; on | None: off; on |
|---|---|---|
| Later messages in one hop | 15.5%; 99.6% | |
| p50, ms | 162; 122 | 203; 203 |
| p99, ms | 283; 242 | 283; 283 |
| Transits a message | 1.49; 0.21 | 1.80; 1.69 |
| Handshakes, the join included, a message | 0.638; 0.647 | 0.638; 0.642 |

Real processes, 1,000 relays with 4 messages/s each, 80 ms, 45 s. One run of each, on a machine whose other 18 cores were busy:

| 80% conversations | 2d12b00 | With shortcuts, and the other changes of that day |
|---|---|---|
| Later messages in one hop; their p50 | not reported | 97.3%; 124 ms |
| p50; p99 of all, ms | 203; 299 | 125; 344 |
| Packets; bytes a message | 15.9; 4,143 | 11.3; 3,295 |
| CPU a message, µs | 2,892 | 2,617 |

| No conversations, 30 s | 2d12b00 | 611cd16, off | 611cd16, on |
|---|---|---|---|
| Mean hops | 2.89 | 3.06 | 2.98 |
| Packets a message | 16.9 | 16.5 | 16.6 |
| CPU a message, µs | 3,474 | 3,652 | 3,922 |
| p99, ms | 328 | 705 | 422 |

The machine's load was between 100 and 700 during these three, so the last two rows do not show whether the target of "no worse" is met.
Shortcuts dialled 0.009 links a message. The longer routes are there with shortcuts off too.

With every relay's entries pointed at a wrong peer every 10 s, a former home costs almost no retry (50 in 6,000 messages), and one that drops costs one for each lost message.

## Why CPU and packets did not halve

A count of every datagram in the simulator, 200 relays in a steady state, gives 9.9 for each message:

| Kind | Datagrams |
|---|---|
| Replication: appends, their acknowledgements, the second replica | 5.4 |
| The message and its receipt, transits included | 2.5 |
| The rest of frames that need several datagrams | 0.8 |
| Keepalives | 0.9 |
| Overlay and epochs | 0.2 |

Forwarding is now a quarter. Two commits, each on a replica, are four packets and four syncs whatever the route, so the next gain must come from there.
