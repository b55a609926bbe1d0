# An epoch change beside a forwarding relay

The target is a whole change on one core in 90 s, with that relay's p99 at most doubled. At 720b947 it took 46 to 85 s, 8 to 15 s
of publication included, and the p99 rose from 25 ms to between 82 and 206 ms. It rose as much for relays on other cores, which
pointed to the shared disk and not to the core. All figures are from real processes, with the default graph and a 29.8 MB delta.

## Each change by itself

The worker ran alone with two probes. One, on its core, slept for 2 ms, worked for 0.1 ms and recorded how late it finished. The other timed a 4 KiB
write and sync on the same disk. Without a worker their p99 was 0.29 and 2.0 ms. Other work shared the disk, so only large differences count.

| Change | Measure | Without | With |
|---|---|---|---|
| Write cache files back a megabyte at a time (c0490e4) | longest sync while a delta is applied | 162, 132, 100 ms | 6, 8, 14 ms |
| No huge pages in the worker (2717e57) | lateness, p99 | 0.76, 0.71, 0.62 ms | 0.93, 0.39, 0.36 ms |
| | lateness, maximum | 6.4, 6.1, 6.2 ms | 6.7, 4.9, 6.1 ms |
| | embedding time | 16.9, 13.7, 11.9 s | 16.2, 13.7, 14.2 s |

The runs alternated. One sync of the 646 MB snapshot was the main cause: the log's syncs queued behind it. Other paced runs
saw syncs of up to 385 ms, and one of 66 ms occurred with no worker at all, so pacing does not protect against other writers.
Huge pages were turned off because the kernel clears one without preemption. That gain is smaller than expected and absent in
one pair, but so is its cost, and the change stays.

## Options that were not adopted

One run each:

| Worker's scheduling | Lateness, p99 |
|---|---|
| **Niceness 10** | 1.11 ms; 0.36 to 0.93 in later runs |
| With a time slice of 10 ms | 0.48 ms |
| With a time slice of 0.1 ms | 0.55 ms |
| `SCHED_IDLE` | 0.52 ms |
| 8 polling workers on the one core | 0.40 ms |
| The same on 8 threads | 4.05 ms |

No policy is better than the noise, and `SCHED_IDLE` would starve the embedding on a saturated machine. The last row needs
`GOMAXPROCS` above the core count, and the relay removes that variable from its worker's environment.

## The whole change

Every run of the `epoch-change` workload. The relay had one core; "busy" means that the other 11 relays had three cores and other work had the rest.

| Machine | Batching | Lead time | Time | p99 before | p99 during |
|---|---|---|---|---|---|
| Busy, on tmpfs | default | 55 s | 25.9 s | 31.7 ms | 31.7 ms |
| Busy | off | 37 s | 23.4 s | 4.7 ms | 6.8 ms |
| Idle but for 2 cores | default | 37 s | 27.2 s | 36.4 ms | 35.8 ms |
| Idle | off | 37 s | 31.6 s | 6.2 ms | 4,588 ms; 11.3 ms until activation |
| Idle | default | 37 s | 34.3 s | 35.3 ms | 6,816 ms; 35.5 ms until activation |
| Busy | default | 55 s | 27.0 s | 35.3 ms | 35.8 ms |
| Busy | off | 55 s | 26.7 s | 4.3 ms | 8.8 ms |

I had cut the lead time to 37 s to shorten the runs, and publication uses 8 to 12 s of it. In two runs the other relays therefore
activated first. Their histories show that every message slower than 300 ms was sent after the activation, in the new epoch.

Batching sets the default p99 at this load and hides a few milliseconds. The runs without it are the stricter test: their p99 rose
1.4, 1.8 and 2.05 times, the last just over the target. How much of that is the core and how much the disk was not separated.
