# The baseline

The tag `baseline` is commit `d2e6393022fc`: the first on which a cluster of real processes
delivered messages end to end. Replication and live epochs were written alongside delivery, so it
already syncs each message on two disks at each end. It had not been through the fault checks.

## Figures

All were taken on a 32-core virtual machine that other jobs shared.

| Measure | Result |
|---|---|
| `embed`, 2,000,000 accounts, 59,845,131 follows, 2 cores | 23.4 s, 890 MiB peak |
| `route-eval`, 40,000 relays, 200,000 pairs (converged tables, no sockets) | 99.986% greedy, 100% delivered, 2.80 hops, 0 revisits, 0.06% on the busiest relay |
| The same, the 200 hubs' relays crashed | 99.977% greedy, 100% delivered, 2.83 hops |
| 500 processes, Nostr graph, 1,000 messages/s for 60 s, 25 relays killed and restarted | 56,711 saved and delivered; 0 lost, duplicated, reordered or looped; strangers 4.01 hops apart |

The Nostr run kept every promise and was otherwise poor. The machine's load average was above 1,000.
The mesh took 112 s to become ready and was still repairing its ring during the trace: 175 packets and
16.8 ms of CPU a message, a median latency of 6.3 s, and 3,289 of 60,000 sends refused. Under CPU
overload, late acknowledgements looked like dead peers, and the repairs added load. That made the
overlay's packet count the first target.

## The first fully durable commit

The tag `durable` is `c23e9ca`, the commit at which the fault checks of `fault-checks.md` were finished. It already has
batching and asynchronous disk writes, because speed work ran alongside those checks. `docs/performance.md` compares both tags.

Two earlier alternating sets against NATS at 20,000 messages/s gave ratios of 2.0 (61, 52, 54 against 109, 111, 109 µs) and
1.8 (56, 57, 54 against 98, 99, 112 µs). The set on the final code, with a new seed, gave 1.8, so the target of 2 is missed.
An earlier set of 10 s `peak` runs had p99 508, 369 and 303 ms.
