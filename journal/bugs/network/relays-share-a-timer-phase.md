# Relays that start together sent in one burst each second

- **Found by** `TestSaturatedMachineWithLittleSpareCapacityRecovers/loss`, which failed for 2 of 7 seeds, and with the [rules against storms](../../partition-storms.md) for 3, among them its own.
- **Symptom.** A machine with little spare capacity went on dropping datagrams for 50 s after its recovery, nearly all in the first 100 ms of a second.
- **Cause.** About 30 slow timers of six packages round their deadline up, most of them to a whole second of the relay's clock. That clock starts with the process, and all simulated relays have the same.
  Real relays share it too, by reading: the shards of one process exactly, and the processes that one command or boot starts within their spread of start times.
  A private build that changed only the phases confirmed the cause: its drops ended with the recovery.
- **Fix.** `clock.Phase.RoundUp` replaces `Instant.RoundUp`, and each relay or shard derives its phase from its ID. Neither the simulator nor that test has changed. The shards of a process still share the timers of its transport.
- **Tests.** `TestRelaysWithEqualClocksSendNoSynchronizedBursts`: the busiest tenth of the second has 16% of an idle mesh's datagrams, and 95% with equal phases. The test of saturation allows 25 s:

  | With the rules | Seconds until recovery, from seed 1 on |
  |---|---|
  | One phase | **56.7**, 21.5, **53.1**, 13.5, 15.7, 25.0, **26.4** |
  | A phase for each relay | 22.0, 11.6, 20.1, 14.0, 13.5, 15.8, 16.8, 12.5, 15.4, 18.4, 8.8, 13.5 |

  These figures precede a change that [left the test's machine less capacity](small-datagrams-prolong-a-long-queue.md).

- **Not tried.** A random start of each process's clock would leave its shards together, and the simulator would need a clock for each host.
- **Cost.** No format changes. The shards of a process no longer wake up together for their slow timers. Nothing was measured on real processes.
