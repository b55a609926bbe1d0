# After congestion, a backlog filled its link

- **Found by** `TestBurstOnASlowUplinkDelaysNoOtherAccount`, which failed in 2 of 8 seeds after an unrelated change of the records' size.
- **Symptom.** One account sent 16 MB over an uplink of 5 Mbit/s. Other accounts' messages to the same relay waited up to 4.6 s.
- **Cause.** While congestion held the relay's window at one request, every answer was quick, and grew the destination's window, which was never used. When the congestion ended, nothing limited the backlog: 2.5 MB were in flight, most of them in the link's queue.
- **Fix.** A destination's window grows only up to twice the relay's.
- **Cost.** After congestion, a backlog's window has to grow again. The time to drain it was not measured.
- **Test.** `TestDestinationWindowDoesNotGrowWhileTheRelayWindowLimitsIt`, which fails without the fix. The acceptance test is unchanged, and has a p99 of 1.2 to 1.6 s in 20 outbound seeds, against its limit of 2 s.
