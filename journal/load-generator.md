# The launcher and the load generator

All figures are from real processes on a 32-core virtual machine that other experiments kept busy, so latencies are noisy.

## Cost

The generator shares cores with the relays. The goal was 3 cores for 150,000 messages/s on 64 relays (20 µs a message), or
for 30,000/s on 1,000 (100 µs).

| Relays | Messages/s | Generator CPU per message |
|---|---|---|
| 4 | 60,000 | 14 µs |
| 64 | 150,000, relays overloaded | 11 to 17 µs |
| 64 | 20,000 | 29 µs |
| 100 | 3,000 | 210 to 290 µs |
| 160, in four shards | 375 | 1,300 µs |

Wake-ups decide it: a lone message takes one write and three reads, each on an idle thread, and the scheduler was 30% of
the profile at 3,000/s. 30,000/s on 1,000 relays was not measured.

- **One lock around the checker.** At 150,000/s, 30% of the generator's CPU ran under it, and with the machine saturated the
  generator got only 0.83 cores. Each relay's client now fills its own batch, and one goroutine commits them every 20 ms.
  Median latency under overload was 3.4, 5.3 and 8.2 s, against 8.5 and 7.4 s before, at equal CPU. That is within the noise.
- **Fewer threads (commit 85ab072, reverted).** At 3,000/s, two threads cut the generator's CPU from 6.3-6.7 s to 4.3 s, but p99
  was 43, 44 and 53 ms against 28, 47 and 42 ms. Four threads gave 67, 43 and 74 ms against 52, 41 and 61 ms. An instrument
  must not raise the key number, so it keeps all threads.

## Orphans

A killed bench must not leave 1,000 relays. `Pdeathsig` exists only on Linux and follows the thread that forked. Instead the
relays join the process group of a shell that reads a pipe from the launcher and kills its group at end of file. That also
ends paused relays.

`cluster down` cannot trust the IDs in cluster.json: a script may have restarted a relay, and IDs are reused. A relay writes
its ID to the lock file beside its keys, and only the holder of that lock is signalled.

## Ports

A relay must get its port back after a restart, so port 0 and the ephemeral range are unusable. A registry file would outlive
killed launchers. A launcher instead claims random blocks of 64 ports by listening on the first. A detached cluster whose
relays in one block are all down can lose that block to another launcher.
