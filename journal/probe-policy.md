# Finding the end of a partition at the sender

## Problem

After a partition healed, some messages of large relays waited over 25 s ([scale-runs.md](scale-runs.md), run 16). Most of that was slow
ring repair. The sender added these delays, which were found by reading the code:

1. A destination that was reported absent was probed about 15 s into its outage, and next after two minutes. Each success paid for 2 early
   probes, which went to offline destinations too. With under half of the destinations back, that process died out, so a lost hint cost minutes.
2. A new message for such a destination sent no probe within 10 s of the last.
3. An answer to any attempt but the latest was timed from the first one. That made the destination look overloaded, with 12 s between probes.
4. Under congestion, a resumed conversation was not rewound. Its retry waited for the pacer, timed out unsent, and parked it again.

## Options

| Option | Result |
|---|---|
| One relay-wide queue of destinations, least recently probed first | Not built. It probes the long-dead ones first, and a typical relay has three of those for each that was cut off. |
| 16 early probes for each success, for any destination | Not built. By calculation a typical relay would send 25 probes a second, beside 4 messages. |
| A steady sample of absent destinations | Not built. New messages and the probes at 15 s are such a sample. |
| **8 for each return, only for outages at most twice as long, until 10 s after the last return** | Chosen (`a85a6c2`). Destinations that failed together probably return together. |

A relay that gets no hint at all and has no new message still waits for its next scheduled probe.

The same commit fixes 2 to 4 and leaves three functions: `computeAttemptTimeout`, `computeProbeInterval` and `computeProbeBackoff`.
A new message is now the probe itself. Before, it caused a copy of the oldest message and waited for that answer.

## Results

All are simulated. In `TestOneReturnRevealsTheEndOfAPartition`, no hint arrives, and 2,000 of 3,000 destinations drain within 10 s.
These are seconds until the backlog has arrived, for seeds 1 to 3 of the plans in `internal/sim/overload_test.go`:

| | Healthy | Saturated, long queue | Saturated, loss | Hot recipient | Its redundant copies |
|---|---|---|---|---|---|
| `a522b86` | 5, 5, 5 | 18, 19, 20 | 25, 26, 23 | 50, 44, 49 | 201, 148, 119 |
| This policy, shortly before `a85a6c2` | 5, 5, 5 | 17, 17, 17 | 22, 22, 21 | 58, 43, 58 | 317, 341, 305 |
| With [queue reports](queue-reports.md) | 5, 5, 5 | 21, 16, 17 | 23, 20, 22 | 46, 40, 47 | 53, 78, 107 |

So the policy by itself costs a saturated hot recipient some time, probably through the 8 s interval. It was kept because 12 s leaves too little
of the 15 s limit.

On real processes, the four healings of `TestPartitionSidesKeepWorkingAndMerge -full` took 4.0 to 5.6 s. `TestHotRecipientDies -full` took 6.7 s by itself.
It **failed** with 32 s beside two other clusters on 6 cores and a busy disk, where a median save took 1 s. Late answers do not speed a backlog up, which probably explains that.
