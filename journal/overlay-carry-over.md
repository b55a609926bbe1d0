# An epoch that costs what changed

Methods are as in [overlay-exchanges](overlay-exchanges.md).

## Problem

With stable addresses most neighbours stay neighbours, but each relay still announced the epoch to every peer, and looked up, requested and verified every ring entry again.

## What each part saves

**Nearest entries.** A slot is carried over if no live account can lie between the member and its nearest entry, and the two were neighbours or backups before. "Cannot be live" means without
a key, or inside a gap that the old ring had agreed on. Both ends reach the same conclusion, so neither sends anything.

**Far entries** are copied, and stay if they are still within their band. Only those that moved away, and those of accounts that moved, are looked up.

**Hellos** were one datagram for each peer, which is 700 to 2,700 at full size: more than the whole target of a fifth. Piggybacking them on other traffic would have needed the transport, and would not reach quiet links. So peers presume
that a relay gets the next epoch, and a late relay corrects them. It learns that it is late from the hellos that peers send their anchors at activation, or from the first request that it cannot route.

| Simulated, datagrams beyond idle traffic | `2d12b00` | Now | Share |
|---|---|---|---|
| 500 relays with 50 accounts, default tables, 7.5% moved | 830 | 155 | 19% |
| 1,500 relays with 20 accounts, scaled tables, 10% moved | 900 | 344 | 38% |
| 100 Zipf relays with 200,000 accounts, 10% moved | 37,131 | 956 | 3% |

The second row misses the target, and is the shape of a full-size network without follow entries. It is near its floor: an account that moves needs 14 new links, and its old
neighbours lose as many, so 10% of movers replace about a fifth of all links, and each is a handshake. Before, many new entries were on existing links. Leaving lost far entries unfilled would halve it, at the cost of greedy success that decays with every epoch.

Audits restarted at 0.5 s when a ring was built and again when it was activated, which cost about 15 lookups with 10% of the relays offline, and nothing in these rows, where every account is live. They now restart only if most slots were not carried over.

## Follow entries against shortcuts

A follow entry costs a lookup, a handshake and a request, about 12 datagrams, whether or not it is ever used. At one a second that was more than twice the idle traffic, for 45 minutes after each start. Shortcuts now carry the later messages of a conversation,
so follow entries serve only first messages.

| `route-eval`, mean hops between strangers | No follow entries | Some | All |
|---|---|---|---|
| 40,000 even relays ([ring-offsets](ring-offsets.md)) | 3.26 | 3.01 with 512 | 2.62 |
| 8,000 Zipf relays, tables scaled by a fifth | 2.34 | 2.31 with 100 | 2.22 |

Greedy success is 99.9% either way. They still save 0.1 to 0.6 hop, and no longer cost a hello in each epoch, so they stay. They fill at a quarter of the rate, which reaches half of the gain in 35 minutes. That rate is a judgement from these figures and was not tuned.
