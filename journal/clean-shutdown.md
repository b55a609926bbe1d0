# A read quorum, but only after a clean shutdown

## Problem

A reboot looks like a restored image, so it waited 20 s and for all ten named relays. If a tenth of the relays left meanwhile, as they do
while a laptop is off overnight, 64% of starts blocked. [`reboot_quorum`](reboot-quorum.md) avoided that, but could serve an old log.

## Why a shutdown is different

After an image of a running relay, the very next commit is known only to the primary. After an image of a stopped one, the next commit needs a
start, and a start can afford a write quorum. [An earlier entry](restore-witnesses.md) rejected a shutdown mark because it "can outlive its
truth"; the write quorum is what prevents that.

## Results

Simulated starts that block, of 800 (`BenchmarkStartWithRelaysOffline`, 5 seeds):

| Relays that left | None | 10% | 30% |
|---|---|---|---|
| Any reboot, 1e01e7e | 0, and all take over 5 s | 512 | 773 |
| Shutdown and reboot | 0 | 0 | 104 |
| Power loss | 0, and none takes over 5 s | 541 | 785 |
| Shutdown without a reboot, which needed no named relay before | 0 | 0 | 23 |

Power losses block slightly more often, because the ten named relays are now distinct.

20 real relays, two runs, created by 720b947 and by 1e01e7e and then upgraded: with a changed boot ID and two staying down, all 18 were ready
within 2.2 s after SIGTERM, and 5 of 18 after SIGKILL. With none staying down, all were ready within 1.8 s after SIGKILL.

## Choices

| Read, write of ten | Reboots that block, 10% offline | Plain restarts that block, 30% offline; even partition |
|---|---|---|
| 5, 6 | 0.015% | 15%; 62% |
| **6, 5** | 0.16% | 4.7%; 38% |
| 7, 4 | 1.3% | 1.1%; 17% |

These are calculated. Five reads gain nothing, since the start then needs six writes. The last column is the price. The operator's override ends that wait
without a loss.

- **The mark is local.** Having peers store it would fail for a laptop that loses its network before it shuts down.
- **The quorum is a constant.** A run that starts from an older backup may name other relays than the shutdown did, so majorities need not
  intersect. "All but five" and "six established" do. For the same reason, every start after a reboot or a restore writes the quorum too. Networks of
  up to seven relays gain nothing.
- **The 20 s wait is gone** if every named relay stores the membership. It only covered [unconfirmed failovers](confirmed-failovers.md).
- **Departing replicas do not notify their owners.** Closing the links already has them replaced within 10 s, and witnesses within 30 s. The relays that
  block a start leave while the owner is off.

Minute checkpoints (a calculated 22 syncs a minute on a relay with traffic) and the commit mark's sync existed only for `reboot_quorum`, and went with it.

## Not solved

After a power loss all ten must answer. Waiting only for both replicas would block 19% at best, and needs write quorums at failovers, which
[partitions rule out](confirmed-failovers.md#options).
