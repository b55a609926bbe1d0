# The overlay's datagrams, and its behaviour under overload

Methods are as in [overlay-joining](overlay-joining.md).

## Overload fed on itself

The simulator charges no CPU time, so it missed this. In the first real cold start (Nostr, 500 processes, 367 accounts
each) 128 concurrent tasks per relay saturated the machine. Queueing delay passed the silence threshold, and each
silence caused detours, pings and repairs. Honest peers were even distrusted, because their unreliable claim replies
came late or not at all.

| Real processes, per relay, one run each | First version | With the throttle | With fewer acknowledgements |
|---|---|---|---|
| Datagrams sent | 62,584 | 24,056 | 16,596 |
| Silences | 3,528 | 50 | 7 |
| Peers suspected | 2,064 | 0.02 | 3.8 |
| Claims counted as unanswered | 94 | 0 | 0 |
| CPU-seconds | 3.7 | 2.5 | 1.5 |

The last two columns include 20 s after readiness. Other load on the machine differed between the runs, so CPU
and times are not comparable. `cluster up` took 59, 51 and 81 s. In the last run every relay had joined within 17.4 s of its
start (median 12.0 s); the rest was preparation and waiting for replicated logs.

The throttle treats a silence that ends as the congestion signal, since a dead peer gives none. Each one halves the task
window and extends the timeouts for 2 s. Three other changes went into the same run, so the second column is their sum:
claim retries became reliable, lookups stopped verifying the entries that they pass, and the first pass over far entries
waits for a stable ring.

## Fewer datagrams

| Simulated cold start, 500 relays, 50 accounts each | Before | After |
|---|---|---|
| Lookups verify no entries: signature checks | 669 | 597 |
| Far entries wait for a stable ring: datagrams | 4,919 | 4,501 |
| The changes below, together (with follow entries): datagrams | 4,462 | 3,143 |

- First attempts of background lookups are not acknowledged hop by hop. Repairs and retries still are, because they
  need the detours.
- Advertisements, far link replies and epoch announcements ride on an acknowledgement and need none. Replies about
  nearest neighbours stay reliable: an "accepted" that overtook a later "redirected" would confirm a wrong neighbour.
- A joining account names its other neighbour, which then needs no redirect.
- A far entry is replaced only when it is dead or far off, not whenever a nearer one changes.

Unreliable frames can arrive after later reliable ones. One of 600 random fault schedules caught an old epoch
announcement cancelling a newer one, because the sender left its sequence number at 0.

These four were not measured separately. Not tried: dropping the offsets 16 and 64, which are about half of an epoch
change. By estimate they pay for themselves if they save 0.1 hop per message.

An idle relay with 50 accounts sends 5.0 datagrams a second, nearly all keepalives and their acknowledgements, and the
overlay itself wakes 0.14 times a second.

## A pacing debt outlived its congestion

`chargePace` charged work at the slowdown of that instant, and the debt stayed when the congestion ended. In a simulation of 30 relays,
queueing delays of 0.2, 1.5 and 4 s left far ring entries incomplete for 16, 156 and 438 s afterwards. The overlay now uses
`ratelimit.Pacer`, which slows the refill instead of raising the charge. All three finish within the 8 s that were planned.

The transport's estimators had the same flaw: only acknowledgements lowered them, and congestion suppresses the requests that would be
acknowledged. They now halve every 2 s while there is no sample.
