# Spreading, activating and retaining epochs

## Time without trusting clocks

A message is pinned to an epoch for up to 5 minutes, so every relay must hold an epoch for 5 minutes after the last relay stops
using it. The starting design activates by the calendar and retains for 10 minutes. By arithmetic, that fails with clocks 10 minutes
apart: the slow relay still pins messages at the moment when the fast one drops the epoch. A relay whose clock reads 1970 would never
activate anything.

| Option | Why not, or why |
|---|---|
| Longer retention alone | covers one chosen skew and nothing beyond it |
| Peers announce the time left | one hostile peer could expire an epoch, or hold a relay back |
| Count from the manifest's arrival | right for a relay that is online; one that returns after a day would use a dead epoch for 10 more minutes |
| **Count from arrival, less an age on which both the peer and the local calendar agree** | chosen: neither can shorten retention alone |

The manifest gained `issued_at` for this. Its lead time, counted from arrival, is an upper bound on the true time to activation.
Retention is 15 minutes: 10 of lateness and 5 of message lifetime. The same subtraction defines "retired", so a relay refuses sends
just when it can no longer expect peers to carry them.

The cost: a relay with a fast clock activates as soon as it holds the epoch, so its messages wait until their recipients have
embedded it too.

The simulated tests use clocks that are off by +10 min, -10 min, +1,000 h and -50 years, and a relay that is 9 minutes late. Every
second they check that no relay drops an epoch to which any relay may have pinned a live message. They repeat that with epochs 20 s
apart and a relay 2 minutes late. The limit of 32 epochs is the smallest power of two that still gives 10 minutes at that rate.

## Catching up

Verifying a hash chain would need 144 manifests for each missed day, and all of history for a newcomer. Instead a manifest names its
key generation, and only manifests that change keys are kept for ever. `previous` is checked and a fork is counted, but it is still
followed. Refusing it would strand for good the relays that saw the losing side of a conflict.

## Gossip

Flooding would send 40,000 x 2,300 = 92 M frames per epoch. A single push to k peers misses a share of about e^-k. The one mechanism
here is a push-pull inventory exchange, which also carries digests and snapshot availability; only its pacing varies.

Simulation, with real transports, 80 ms round trip, about 26 links a relay, 1 s a download and 5 s an embedding, one seed:

| Relays | All know | All active | Exchanges per relay in that minute |
|---|---|---|---|
| 400 | 1.1 s | 12.1 s | 34 |
| 4,000 | 2.1 s | 14.0 s | 39 |

The loader was first planned as one call from manifest to epoch. A relay would then offer a snapshot only after embedding it, and each
level of the distribution tree would cost an embedding: about 40 s on one core. So fetching is a step of its own.

The first load order was the due epoch, future epochs, then superseded ones. Reading it again showed that a relay that restarted
during the lead time would keep its accounts waiting for a whole embedding, although all that they needed was cached. Superseded
epochs now come before future ones.

## The cache

A worker process, not a goroutine, applies deltas and embeds. A relay may run with one scheduler thread, goroutines have no
priorities, and the heap would keep the peak. With real processes on the 2 M graph, relays stayed under 7 MiB of private memory through
two epochs, while a delta application alone takes 190 to 314 MiB. Niceness is 10, not 19: on a saturated core the kernel's weights give
those 10% and 1.5% of the time, and 1.5% would not finish before the epoch is retired. The effect on forwarding latency was not measured here.

A plain lock timeout has two faults. It must exceed the slowest embedding, so one paused relay would delay its whole machine by minutes,
and at the timeout hundreds of waiters would all start to embed. With a heartbeat the timeout is 8 s, and unlinking the stale lock makes the
waiters elect one successor.

Verifying on every start would have each process hash the snapshot, 0.6 s each. Skipping it for shared caches would need a setting that
is unsafe when wrong. One marker file, tied to the file's inode and change time and valid for 2 minutes, serves both cases.

The first downloader required only 64 KiB every 15 s. At that rate a hostile source could occupy a relay's only fetch for two hours with a
30 MB delta. A download now also has a total timeout, which starts at a minute and doubles each time it expires.
