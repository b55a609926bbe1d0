# One admission rule, and a queue in front of the log

All figures are simulated, with the plans of `internal/sim/overload_test.go` or the unit model of `internal/delivery`.

## Problem

Five rules decided on a 429, from eleven inputs: two queue lengths, throughput, receipt time, hosted accounts, the key cache, congestion, commit wait,
a pause, lasting refusals and stalled messages. They shared one counter. None of them saw the log, so one account's 16 MB burst on an uplink of
5 Mbit/s delayed the relay's other accounts by over a minute.

## The rule

| Option | Result |
|---|---|
| CoDel on the sojourn time of delivered messages | Not built. At three times the capacity the signal comes 2.5 s late, with 5 s queued, and refusing everything until it ends empties the queue. |
| Refuse destinations above the mean queue | Not built. One hot destination among a thousand quiet ones makes every second message of those a refusal. |
| **Length over throughput (Little's law), with CoDel's interval** | Chosen (`b2fcb7d`). It is the old rule without its modifiers. |

Deleted: the preference for cached keys, the halving in lasting overload, the discount by receipt time, the end of a burst by congestion or commit wait, and
the limit on stalled messages during congestion. The first once gained 45% of goodput on one saturated core ([overload-goodput.md](overload-goodput.md)). That was not measured again.

| Disabled at `270e681` | Plan | With it | Without it |
|---|---|---|---|
| The rule | Three times the capacity: seconds to drain | 12, 10, 12 | 26, 32, 19 |
| A quick receipt shows a short queue | A third of the relays cut off: refusals | 0, 0, 0 | 0, 0, 0 |
| | The largest relay cut off with four small ones | 0, 0 | 132, 0 |

The meter of throughput took three attempts. Behind a long queue, receipts come in bursts.

| Meter | Queue after a minute at three times the capacity of 1,000; 100 a second |
|---|---|
| The peak, decaying by an eighth a second | 5.4; 6.7 s, and growing |
| The mean of the seconds that had a delivery | 3.8; 3.9 to 5.6 s |
| **The mean of all seconds, with gaps counted up to 3 s** | 2.5; 2.4 s |

A limit of two seconds of work instead of three refused sends when the round trip stepped from 20 ms to 2 s.

I meant to delete the longer burst after a pause too. A resumed relay has 30 s of sends at once and needs seconds to relink. The alternative, comparing the offered rate with the
throughput, is too noisy on a small relay. So it stayed, without an ablation of its own.

## The log queue

The log commits in order, so fairness has to come before the append.

| Option | Result |
|---|---|
| Refuse a sender above its share of a backlogged log | Not built. An idle relay does not know its log's rate, so a fast one would refuse most of a batch of 1,000 messages. |
| Stop reading the client's stream | Not built. It does not cover many connections of one account. |
| Queue every sender while the log is backlogged | Not built. A replica's failover would stop all forwarding. |
| **Queue the senders above their share** | Chosen (`d93118c`) |

The other accounts' p99 during the burst, three seeds: 66, 78 and 64 s without the queue, and 1.1, 1.2 and 1.2 s with it.

What was wrong at first:

- Queued messages were urgent. Half a megabyte of them then sat in front of the others on one link, for 2 to 7 s.
- Next they counted as waiting, and so escaped admission. In lasting overload they took up to 37 s. They are now scheduled, but active.
- The queue moved only while the log was not backlogged. Arrivals can keep it so, and one sender's queue stood for 30 s. Each sender now keeps its share.
- A queued send got 503 after 10 s, as 878 of 1,000 did on real processes. It now waits while the queue moves. A late 429 would be more definite, but a stream relies on
  refusals coming in order.
- Other senders to the burst's recipient were refused with it. The rule for a slow destination now needs 8 active messages of the pair.

Two further rules against the overload plan's tail gained nothing, and were dropped. Seconds to drain, four seeds:

| Rule | |
|---|---|
| Neither | 10, 13, 11, 13 |
| Refuse a sender whose oldest send is uncommitted after 1 s; 2 s | 5, 17, 5, 9; 13, 27, 11, 9 |
| Refuse everyone from congestion level 5 instead of 20 | 15, 12, 10, 17 |
